//go:build extras

package operations

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/protocol/state"
)

const s3Key, s3Secret = "archivist", "a-secret-of-this-test"

// startWithS3Key is start, with a made-up key for validators and commands to inherit.
func startWithS3Key(t *testing.T, o cluster.Options) *site {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": s3Key, "AWS_SECRET_ACCESS_KEY": s3Secret} {
		_ = os.Setenv(name, value) // the names are valid
	}
	return start(t, o)
}

// startS3 runs SeaweedFS on loopback with the bucket "vault", and returns the URL of its S3 port.
func (s *site) startS3() string {
	s.t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil {
		s.t.Fatalf("`.ci/run` installs SeaweedFS: %v", err)
	}
	dir := s.t.TempDir()
	identities := filepath.Join(dir, "s3.json")
	s.must(os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities": [{"name": "weir", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, s3Key, s3Secret), 0o600))
	args := []string{
		"server", "-dir=" + dir, "-ip=" + ports.Host, "-master.telemetry=false", "-master.volumeSizeLimitMB=16", "-volume.max=50", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + identities, "-s3.port.iceberg=0",
		"-s3.localSocket=" + filepath.Join(dir, "s3"), "-filer.localSocket=" + filepath.Join(dir, "filer"),
	}
	var reserved ports.Set
	s.t.Cleanup(reserved.Release)
	var port int
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		port, err = reserved.ReserveRow(2)
		s.must(err)
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, port+1))
		socket := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+1) // no flag moves it
		s.t.Cleanup(func() { _ = os.Remove(socket) })
	}
	server := child.New(child.Spec{
		Name: "weed", Path: weed, Args: args, Log: filepath.Join(dir, "log"), Crashed: func(err error) { s.t.Error(err) },
		Env: []string{"WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}, // uploads would otherwise wait while it makes more volumes
	})
	s.must(server.Start())
	s.t.Cleanup(func() {
		if child.Kill(server); s.t.Failed() {
			log, _ := os.ReadFile(filepath.Join(dir, "log"))
			s.t.Logf("SeaweedFS's log ends:\n%s", log[max(len(log)-4000, 0):])
		}
	})
	admin, err := minio.New(ports.Address(port), &minio.Options{Creds: credentials.NewStaticV4(s3Key, s3Secret, ""), MaxRetries: 1})
	s.must(err)
	for ctx := s.context(); ; {
		_ = admin.MakeBucket(ctx, "vault", minio.MakeBucketOptions{}) // an earlier try may have made it
		_, err := admin.PutObject(ctx, "vault", "probe", strings.NewReader(s3Key), int64(len(s3Key)), minio.PutObjectOptions{})
		if err == nil || !pause.For(ctx, loadPause) {
			s.must(err)
			return "http://" + ports.Address(port)
		}
	}
}

// newArchiveKey returns the secret key's file, and its recipient.
func (s *site) newArchiveKey() (identity, recipient string) {
	identity = filepath.Join(s.t.TempDir(), "archive.key")
	return identity, strings.TrimSpace(s.weir("archive", "keygen", identity))
}

func (s *site) awaitArchived() api.ArchiveStatus {
	s.t.Helper()
	return weirJSON[api.ArchiveStatus](s, "archive", "status", "--wait", patience.String())
}

func (s *site) awaitArchiveProblem(want api.ArchiveProblem) api.Status {
	s.t.Helper()
	return s.await(0, fmt.Sprintf("the archive's problem to be %q", want), func(status api.Status) bool { return status.Archive != nil && status.Archive.Problem == want })
}

func (s *site) fails(args ...string) {
	s.t.Helper()
	s.refused("", args...)
}

// startBreakableS3 returns an endpoint that fails while down is set.
func (s *site) startBreakableS3() (endpoint string, down *atomic.Bool) {
	target, err := url.Parse(s.startS3())
	s.must(err)
	down = new(atomic.Bool)
	reverseProxy := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			reverseProxy.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(proxy.Close)
	return proxy.URL, down
}

func TestRetentionWaitsForABucketThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	s := startWithS3Key(t, cluster.Options{Validators: 1, Retention: api.Retention{MaxBytes: 64 << 10}})
	endpoint, down := s.startBreakableS3()
	location := "s3://vault?endpoint=" + endpoint
	s.weir("archive", "set", location, "--no-encryption")

	down.Store(true)
	s.write(1200)
	s.backUp(t.TempDir(), "--rely") // which stands in for no upload
	s.fails("trim", "--through", "600", "--yes")
	if status := s.awaitArchiveProblem(api.ArchiveUnavailable); status.FirstPosition != 1 || status.Archive.Position != 0 {
		t.Fatalf("the log starts at %d, and the archive is %+v", status.FirstPosition, status.Archive)
	}
	s.await(0, "the lag to show", func(status api.Status) bool { return status.Archive.LagSeconds > 1 })
	down.Store(false)
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition > 600 && status.Archive.LagSeconds == 0 })
	s.restore(location, s.ledger, "--all-history")
	s.checkWholeHistory()
}

func TestAnImportedBackupGoesOnAsTheArchiveUnderItsOwnKeyOnly(t *testing.T) {
	t.Parallel()
	s, local, copies := start(t, cluster.Options{}), t.TempDir(), t.TempDir()
	s.oldBackups = true
	for range 3 { // copies of an old pruned backup add up to the whole history
		s.write(400)
		s.backUp(local)
		s.copyOver(local, copies)
		s.trim(s.last()-100, 0, 1, 2)
		s.backUp(local, "--prune")
	}
	s.must(os.WriteFile(filepath.Join(copies, "uploads"), []byte("0123456789abcdef\n"), 0o600))
	location := "file://" + t.TempDir()
	identity, recipient := s.newArchiveKey()
	otherIdentity, otherRecipient := s.newArchiveKey()
	for range 2 {
		s.weir("archive", "import", copies, location, "--recipient", recipient)
	}
	s.write(200)
	s.oldBackups = false
	s.backUp(local)
	s.weir("archive", "import", local, location, "--recipient", recipient)
	s.trim(s.last(), 0, 1, 2)
	s.write(200)
	s.weir("retention", "--only-backed-up=false")

	s.fails("archive", "set", location)
	s.fails("archive", "set", location, "--recipient", "")
	s.fails("archive", "set", location, "--recipient", otherRecipient)
	s.awaitArchiveProblem(api.ArchiveWrongKey)
	s.fails("trim", "--through", fmt.Sprint(s.last()), "--yes")
	s.weir("archive", "set", location, "--recipient", recipient)
	if uploader := s.awaitArchived().Uploader; uploader == s.Name(s.leader()) {
		t.Errorf("%s both leads and uploads", uploader)
	}
	s.fails("archive", "set", location+"-mistyped", "--recipient", recipient)
	s.trim(s.last(), 0, 1, 2)

	s.fails("verify", location, "--identity", otherIdentity)
	drill := filepath.Join(t.TempDir(), "drill")
	s.weir("restore", location, "--identity", identity, "--drill", drill)
	if copied, err := state.Load(s.onDiskInMemory(filepath.Join(drill, "drill", "data"))); err != nil || copied.Checkpoint.Cluster.Archive != nil {
		t.Fatalf("a drill has the live archive, or no state: %v", err)
	}
	s.restore(location, s.ledger, "--identity", identity, "--all-history")
	s.checkWholeHistory()
}

func (s *site) checkWholeHistory() {
	s.t.Helper()
	if status := s.status(0); status.FirstPosition != 1 || status.LastPosition != s.last() {
		s.t.Fatalf("of %d records, the log holds %d to %d", s.last(), status.FirstPosition, status.LastPosition)
	}
	s.checkRetries(s.last())
	s.checkLog(0)
}
