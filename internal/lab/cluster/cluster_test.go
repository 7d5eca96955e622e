//go:build extras

package cluster_test

// These tests check that each fault really happens. What a cluster must survive
// is for the scenarios to check.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

type lab struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	key client.Key
}

func newLab(t *testing.T, o cluster.Options) *lab {
	o.Lab = true
	l := &lab{Cluster: clustertest.Start(t, o), t: t, key: client.Key{Gateway: "shop"}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	l.ctx = ctx
	l.check(l.AddGateways(ctx, []api.NewGateway{{Name: l.key.Gateway, PublicKey: l.key.PublicKey()}}))
	return l
}

func (l *lab) check(errs ...error) {
	l.t.Helper()
	if err := errors.Join(errs...); err != nil {
		l.t.Fatal(err)
	}
}

func (l *lab) client(i int) *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{l.URL(i)}, Token: l.Token(), LogID: l.LogID()})
	l.check(err)
	l.t.Cleanup(func() { c.Close() })
	return c
}

// write commits one record through validator i, and returns its position.
func (l *lab) write(i int) uint64 {
	l.t.Helper()
	gateway, err := l.client(i).Gateway(l.key)
	entry := &client.Entry{Payload: []byte("a transfer")}
	l.check(err, gateway.Write(l.ctx, entry))
	return entry.Result.Position
}

func (l *lab) await(i int, what string, holds func(api.Status) bool) {
	l.t.Helper()
	for {
		status, err := l.Status(l.ctx, i)
		if err == nil && holds(status) {
			return
		}
		if l.ctx.Err() != nil || l.Err() != nil {
			l.t.Fatalf("%s never came to be %s", l.Name(i), what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (l *lab) awaitPosition(i int, position uint64) {
	l.t.Helper()
	l.await(i, fmt.Sprint("ready at position ", position), func(s api.Status) bool { return s.Ready && s.LastPosition >= position })
}

func (l *lab) files(dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	l.check(err)
	files := map[string]string{}
	for _, entry := range entries {
		contents, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		l.check(err)
		files[entry.Name()] = string(contents)
	}
	return files
}

func TestStartAppliesItsOptionsAndResumes(t *testing.T) {
	o := cluster.Options{
		Dir: t.TempDir(), Bound: api.Bound{MaxBacklog: 777}, Retention: api.Retention{MaxBytes: 1 << 30},
		RoundTrip: 20 * time.Millisecond, Disk: cluster.Disk{Sync: 5 * time.Millisecond, MiBPerSecond: 100},
	}
	l := newLab(t, o)
	start := time.Now()
	position := l.write(1)
	if took := time.Since(start); took < o.RoundTrip+o.Disk.Sync {
		t.Errorf("a write took only %v", took)
	}
	l.await(2, "as asked", func(s api.Status) bool {
		return s.Bound.MaxBacklog == 777 && s.Retention.MaxBytes == o.Retention.MaxBytes
	})

	o.Binary, o.Lab, o.Validators = clustertest.Binary(t), true, 3
	if _, err := cluster.Start(l.ctx, o); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second cluster in the folder: %v", err)
	}
	l.check(l.Shutdown(l.ctx))
	if usage := l.Usage(0); usage.CPU == 0 || usage.PeakRSSBytes == 0 || usage.LogBytes == 0 {
		t.Errorf("usage: %+v", usage)
	}
	if again := newLab(t, o); again.LogID() != l.LogID() || again.write(0) != position+1 {
		t.Error("the resumed cluster has another log")
	}
}

func TestAddGatewaysTakesMoreThanOneCommandHolds(t *testing.T) {
	l := newLab(t, cluster.Options{Signatures: api.Synthetic})
	gateways := make([]api.NewGateway, api.MaxNewGateways+1)
	for i := range gateways {
		gateways[i] = api.NewGateway{Name: fmt.Sprint("g", i), PublicKey: fmt.Appendf(nil, "%032d", i)}
	}
	l.check(l.AddGateways(l.ctx, gateways))
	l.await(2, "aware of them all", func(s api.Status) bool { return s.Gateways == len(gateways)+1 })
}

func TestIsolationSurvivesARestartAndAPause(t *testing.T) {
	l := newLab(t, cluster.Options{})
	cut, err := l.Leader(l.ctx)
	other := (cut + 1) % 3
	l.check(err, l.Pause(cut), l.Isolate(l.ctx, []int{cut}, true), l.Resume(l.ctx, cut))
	l.write(other)
	l.await(cut, "unready", func(s api.Status) bool { return !s.Ready })

	l.check(l.Kill(cut), l.Restart(cut))
	position := l.write(other)
	l.await(cut, "up", func(api.Status) bool { return true })
	time.Sleep(time.Second) // long enough to rejoin, were it heard
	if status, err := l.Status(l.ctx, cut); err != nil || status.Ready {
		t.Fatalf("an isolated validator is ready, or failed: %v", err)
	}

	l.check(l.Pause(cut), l.Rejoin(l.ctx, []int{cut}), l.Resume(l.ctx, cut))
	l.awaitPosition(cut, position)
}

func TestLinkFaultsReachBothEnds(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	l := newLab(t, cluster.Options{})
	leader, err := l.Leader(l.ctx)
	l.check(err)
	far := (leader + 1) % l.Size()
	l.check(l.SetRoundTrip(l.ctx, far, roundTrip))
	gateway, err := l.client(far).Gateway(l.key)
	l.check(err, gateway.Write(l.ctx, &client.Entry{}))
	start := time.Now()
	l.check(gateway.Write(l.ctx, &client.Entry{}))
	if took := time.Since(start); took < roundTrip {
		t.Errorf("a write through the far validator took only %v", took)
	}

	l.check(l.SetRoundTrip(l.ctx, far, 0), l.CapLinks(l.ctx, far, 2))
	start = time.Now()
	l.check(gateway.Write(l.ctx, &client.Entry{Payload: make([]byte, 60_000)}))
	if took := time.Since(start); took < 200*time.Millisecond {
		t.Errorf("60 kB passed a cap of 2 Mbit/s in %v", took)
	}
}

func TestDiskFaultsReachTheValidator(t *testing.T) {
	l := newLab(t, cluster.Options{})
	l.check(l.DiskFull(l.ctx, 2, true))
	l.await(2, "full", func(s api.Status) bool { return s.Storage.FreeBytes == 0 })
	l.check(l.DiskFull(l.ctx, 2, false))

	const sync = 50 * time.Millisecond
	for i := range l.Size() {
		l.check(l.SetDisk(l.ctx, i, cluster.Disk{Sync: sync}))
	}
	l.write(0)
	start := time.Now()
	position := l.write(0)
	if took := time.Since(start); took < sync {
		t.Errorf("a write took only %v", took)
	}
	l.check(l.PowerLoss(1, 0, 1, 2), l.Restart(0, 1, 2))
	l.awaitPosition(2, position)
}

func TestFileFaultsChangeTheFolder(t *testing.T) {
	l := newLab(t, cluster.Options{})
	l.write(2)
	l.awaitPosition(2, l.write(2))
	l.check(l.Stop(l.ctx, 2))
	dir := l.DataDir(2)
	old := l.files(dir)
	copied, err := l.CopyDisk(2)
	l.check(err, l.Corrupt(2, 1))
	if maps.Equal(l.files(dir), old) {
		t.Error("Corrupt changed nothing")
	}

	l.check(os.WriteFile(filepath.Join(dir, "newer"), nil, 0o600), l.RestoreDisk(copied, true))
	restored := l.files(dir)
	_, kept := restored["newer"]
	if delete(restored, "newer"); !kept || !maps.Equal(restored, old) {
		t.Errorf("restored in place: %v, newer file kept: %v", slices.Sorted(maps.Keys(restored)), kept)
	}
	if l.check(l.RestoreDisk(copied, false)); !maps.Equal(l.files(dir), old) {
		t.Error("the replaced folder differs from the copy")
	}
	if l.check(l.Wipe(2)); len(l.files(dir)) > 0 {
		t.Error("Wipe left files")
	}

	l.check(l.Restart(2))
	l.awaitPosition(2, l.write(0))
	_, err = l.CopyDisk(2)
	l.check(err)
	l.write(2) // so the copy resumed it
}

func TestValidatorsComeAndGo(t *testing.T) {
	l := newLab(t, cluster.Options{})
	added, err := l.AddValidator(l.ctx, false)
	l.check(err)
	l.awaitPosition(added, l.write(0))
	l.await(added, "a follower", func(s api.Status) bool { return s.Phase == api.PhaseFollower || s.Phase == api.PhaseLeader })
	l.check(l.RemoveValidator(l.ctx, 1), l.WaitReady(l.ctx))
	l.await(added, "one of three", func(s api.Status) bool { return len(s.Validators) == 3 })
}

func TestAnExitThatNobodyAskedForIsReported(t *testing.T) {
	o := cluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Validators: 1, LogLevel: "loud"}
	if _, err := cluster.Start(t.Context(), o); err == nil || !strings.Contains(err.Error(), "log_level: want debug") {
		t.Errorf("a validator that cannot start: %v", err)
	}

	o.LogLevel = ""
	c, err := cluster.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.DiskFull(t.Context(), 0, true); err == nil {
		t.Error("a fault was accepted outside a lab")
	}
	if err := syscall.Kill(c.PID(0), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	<-c.Failed()
	if !strings.Contains(c.Err().Error(), "validator v1 exited by itself (killed)") {
		t.Error(c.Err())
	}
}
