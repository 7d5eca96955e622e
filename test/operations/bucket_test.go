//go:build extras

package operations

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/folder"
)

const s3Key, s3Secret = "archivist", "a-secret-of-this-test"

// startS3 runs SeaweedFS on loopback, and returns the URL of its S3 port.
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
	return "http://" + ports.Address(port)
}

// recipe returns the scripts in the manual's section on buckets.
func (s *site) recipe() (setUp, upload, fetch string) {
	s.t.Helper()
	page, err := os.ReadFile("../../docs/backup.md")
	s.must(err)
	_, section, _ := strings.Cut(string(page), "## An encrypted archive in a bucket")
	section, _, _ = strings.Cut(section, "\n## ")
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(scripts) != 3 {
		s.t.Fatalf("the recipe has %d scripts", len(scripts))
	}
	return scripts[0][1], scripts[1][1], scripts[2][1]
}

// failsUnlessItPrunes has `weir backup` end as it does on a full disk.
const failsUnlessItPrunes = `weir() { command weir "$@" && case "$*" in *--prune*) ;; backup*) false ;; esac; }; `

// fetchesMidway has another host fetch the archive just as an upload begins.
const fetchesMidway = `rclone() { case "$*" in *--exclude*) command rclone copy vault:weir midway ;; esac && command rclone "$@"; }; `

func TestTheManualsRecipeKeepsAnEncryptedArchiveInABucket(t *testing.T) {
	t.Parallel()
	s, here := start(t, cluster.Options{Validators: 1}), t.TempDir()
	setUp, upload, fetch := s.recipe()
	upload = strings.ReplaceAll(upload, "weir backup weir-backup", "weir backup weir-backup --file-size 32KiB")
	// No setting of this machine's, such as a proxy or a cloud's credentials, gets through.
	env := []string{
		"PATH=" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "HOME=" + here, "WEIR_PROFILE=" + s.ProfilePath(),
		"S3_URL=" + s.startS3(), "S3_KEY=" + s3Key, "S3_SECRET=" + s3Secret, "PASSWORD=kept somewhere else",
		"AWS_EC2_METADATA_DISABLED=true", "RCLONE_RETRIES=1",
	}
	try := func(script string) error {
		cmd := exec.CommandContext(s.context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = here, env
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w:\n%s", script, err, output)
		}
		return nil
	}
	s.must(try(setUp))
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		if err := try("rclone mkdir bucket:weir-archive; echo up | rclone rcat vault:probe"); err == nil || time.Now().After(deadline) {
			s.must(err)
			break
		}
	}

	for round := range 6 {
		s.write(400)
		switch round {
		case 2, 3:
			if try("export RCLONE_S3_SECRET_ACCESS_KEY=wrong; "+upload) == nil {
				t.Fatal("an upload with a wrong secret passed")
			}
		case 4:
			s.must(try(failsUnlessItPrunes + upload))
		case 5:
			s.must(try(fetchesMidway + upload))
		default:
			s.must(try(upload))
		}
		if round == 0 {
			s.must(try("cp -a weir-backup early"))
		}
		s.trim(s.last()-100, 0)
	}
	if local := weirJSON[folder.Verdict](s, "verify", filepath.Join(here, "weir-backup")); local.First < 1000 {
		t.Fatalf("the local folder was hardly pruned: %+v", local)
	}

	s.must(try("rclone copy bucket:weir-archive raw; rm -r weir-backup; rclone copy vault:weir sound; weir verify sound"))
	refused := func(fault string) {
		t.Helper()
		s.must(try(fault))
		for range 2 {
			if err := try(upload); err == nil || !strings.Contains(err.Error(), "\nThe archive's last upload") {
				t.Fatalf("after %q, the upload gave %v", fault, err)
			}
		}
	}
	// The timer fires after the local folder was lost, or an old copy was put in its place, even one that has tried more uploads.
	for _, fault := range []string{"true", "cp -a midway weir-backup", "cp -a early weir-backup", "cp -a early weir-backup; seq 100 >> weir-backup/uploads"} {
		refused(fault)
		s.must(try("rm -r weir-backup; rclone check bucket:weir-archive raw"))
	}
	refused("rclone move vault:weir/uploads aside") // as in an archive that an earlier recipe filled
	s.must(try("rm -r weir-backup; rclone move aside vault:weir"))
	// The archive itself can take the lost folder's place.
	s.write(100)
	s.must(try("rclone copy vault:weir weir-backup; weir backup weir-backup --rely"))
	s.must(try(upload))

	s.must(try("rclone copy bucket:weir-archive raw"))
	stored := 0
	s.must(filepath.WalkDir(filepath.Join(here, "raw"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if stored += len(data); strings.HasPrefix(entry.Name(), "log-") || bytes.Contains(data, []byte("weir-log")) || bytes.Contains(data, s.at(1).Payload) {
			t.Errorf("the bucket shows what %s holds", path)
		}
		return err
	}))
	if stored < int(s.last())*len(s.at(1).Payload) {
		t.Fatalf("the bucket holds only %d bytes", stored)
	}

	s.must(try(fetch))
	archived := s.through(s.last())

	// The site is lost during an upload, of which only the newest file arrives.
	s.write(600)
	s.backUp(filepath.Join(here, "weir-backup"))
	s.must(try(`rclone copy "$(ls weir-backup/log-segment-* | tail -1)" vault:weir; rm -r weir-backup; rclone copy vault:weir cut-short`))
	s.restore(filepath.Join(here, "cut-short"), archived, "--all-history", "--salvage")
	s.checkWholeHistory()
	s.restore(filepath.Join(here, "fetched"), archived, "--all-history")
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
