//go:build extras

package operations

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
)

// stray is a validator that the test runs itself, in surroundings of its own choosing.
type stray struct {
	*exec.Cmd
	exited chan struct{}
}

// serve starts `weir serve` after a line of shell. A nil stderr means a file, which said reads.
func (s *site) serve(configPath, shell string, stderr *os.File) *stray {
	s.t.Helper()
	if stderr == nil {
		var err error
		stderr, err = os.Create(filepath.Join(s.t.TempDir(), "stderr"))
		s.must(err)
		defer stderr.Close()
	}
	v := &stray{exec.CommandContext(s.t.Context(), "sh", "-c", shell+"\n"+`exec "$0" serve --config "$1"`, clustertest.Binary(s.t), configPath), make(chan struct{})}
	v.Stderr, v.Env = stderr, append(os.Environ(), "GOMAXPROCS=2")
	s.must(v.Start())
	go func() {
		_ = v.Wait() // the tests look at ProcessState
		close(v.exited)
	}()
	s.t.Cleanup(func() { <-v.exited })
	return v
}

// takeOver runs the first validator in place of the cluster's own process.
func (s *site) takeOver(shell string, stderr *os.File) *stray {
	s.t.Helper()
	s.must(s.Stop(s.context(), 0))
	v := s.serve(s.ConfigPath(0), shell, stderr)
	s.must(s.WaitReady(s.context(), 0))
	return v
}

func (v *stray) said(text string) bool {
	log, _ := os.ReadFile(v.Stderr.(*os.File).Name())
	return bytes.Contains(log, []byte(text))
}

func (v *stray) awaitFailure(t *testing.T) {
	t.Helper()
	select {
	case <-v.exited:
	case <-time.After(10 * time.Second):
		t.Fatal("the validator is still running")
	}
	if v.ProcessState.ExitCode() != 1 {
		t.Fatalf("the validator ended with %v", v.ProcessState)
	}
}

func (s *site) writeOnce(g *client.Gateway) error {
	return g.TryWrite(s.context(), &client.Entry{ID: client.NewID(), Payload: randomBytes(10)})
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // it never fails
	return b
}

func TestAValidatorThatLosesItsFolderAcknowledgesNothingAndStops(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	v, g := s.takeOver("", nil), s.gateway(s.key)
	s.must(s.writeOnce(g))
	s.must(os.Rename(s.DataDir(0), s.DataDir(0)+".deleted")) // at one stroke, unlike RemoveAll
	s.must(os.RemoveAll(s.DataDir(0) + ".deleted"))
	if s.writeOnce(g) == nil {
		t.Error("a write was acknowledged")
	}
	if v.awaitFailure(t); !v.said("was deleted, moved or replaced") {
		t.Error("it did not say why it stopped")
	}
}

func TestAValidatorThatLosesAFileAcknowledgesNoRetry(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a deletion at once")
	}
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	v, g, id := s.takeOver("", nil), s.gateway(s.key), client.NewID()
	s.must(g.Write(s.context(), &client.Entry{ID: id}))
	s.must(os.Remove(filepath.Join(s.DataDir(0), "log-segment-0000000000000001")))
	if g.TryWrite(s.context(), &client.Entry{ID: id}) == nil {
		t.Error("a retry was acknowledged")
	}
	v.awaitFailure(t)
}

func TestAnIdleValidatorThatLosesAFileStopsEvenIfNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	unread, stderr, err := os.Pipe()
	s.must(err)
	defer unread.Close()
	defer stderr.Close()
	s.must(stderr.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	if _, err := stderr.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling the pipe: %v", err)
	}

	v := s.takeOver("", stderr)
	s.must(s.Kill(1)) // so that every write needs the first, which has that to log
	for range 2 {     // each fills a segment
		s.must(s.gateway(s.key, 0).Write(s.context(), &client.Entry{ID: client.NewID(), Payload: randomBytes(64 << 10)}))
	}

	// No sync touches a closed segment, and unlike a checkpoint it is never written again.
	_, err = os.Stat(filepath.Join(s.DataDir(0), "log-segment-0000000000000002"))
	s.must(errors.Join(err, os.Remove(filepath.Join(s.DataDir(0), "log-segment-0000000000000001"))))
	v.awaitFailure(t)
}

func TestACloneCannotTakeALiveValidatorsPlace(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	leader, err := s.Leader(s.context())
	s.must(err)
	follower := (leader + 1) % s.Size()
	before, g := s.currentStatus(follower).RaftID, s.gateway(s.key, follower)

	cfg, err := config.Load(s.ConfigPath(follower))
	s.must(err)
	var free ports.Set
	defer free.Release()
	for _, address := range []*string{&cfg.Listen.HTTP, &cfg.Listen.Peer} {
		port, err := free.Reserve(0)
		s.must(err)
		*address = ports.Address(port)
	}
	cfg.Data, cfg.Lab.Journal, cfg.Peers[cfg.Name] = t.TempDir(), "", cfg.Listen.Peer
	text, err := yaml.Marshal(cfg)
	path := filepath.Join(t.TempDir(), "clone.yaml")
	s.must(errors.Join(err, os.WriteFile(path, text, 0o600)))

	clone := s.serve(path, "", nil)
	for deadline := time.Now().Add(patience); !clone.said("linked to another process under this validator's name"); {
		s.must(s.writeOnce(g))
		if time.Now().After(deadline) {
			t.Fatal("the clone did not say why it is kept out")
		}
	}
	if after := s.currentStatus(follower).RaftID; after != before {
		t.Errorf("the validator's Raft ID went from %s to %s", before, after)
	}
}

func TestIdleConnectionsLeaveAValidatorItsFiles(t *testing.T) {
	t.Parallel()
	const openFiles = 256
	s := start(t, cluster.Options{Validators: 1})
	v, g := s.takeOver(fmt.Sprint("ulimit -n ", openFiles), nil), s.gateway(s.key)
	s.must(s.writeOnce(g))
	cfg, err := config.Load(s.ConfigPath(0))
	s.must(err)
	for _, address := range []string{cfg.Listen.HTTP, cfg.Listen.Peer} {
		for range openFiles {
			idle, err := net.Dial("tcp", address)
			s.must(err)
			defer idle.Close()
		}
	}
	for range 10 { // each fills a segment
		s.must(g.Write(s.context(), &client.Entry{ID: client.NewID(), Payload: randomBytes(40 << 10)}))
	}
	if v.said("too many open files") {
		t.Error("it ran out of descriptors")
	}
}
