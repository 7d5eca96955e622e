//go:build extras && linux

package outbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	labproxy "github.com/weirlog/weir/internal/lab/proxy"
)

// patience bounds every wait. It says nothing about speed.
const patience = 90 * time.Second

// site is a cluster, a proxy, a supervised outbox and its merchant. For two seeds in three, a shipped proxy stands behind the test's.
type site struct {
	*merchant
	t             *testing.T
	random        *rand.Rand
	weir, dir     string
	cluster       *cluster.Cluster
	proxy         *proxy
	backups       int // how many folders have been begun
	keepsPayloads bool
	hasSalvaged   bool
	suspendsKeys  bool // for a while after each restore

	box        *child.Program
	disk       string // holds the outbox's folder
	smallDisk  bool
	supervisor sync.Mutex  // held to keep the outbox down
	mayExit    atomic.Bool // its disk has been harmed since it last started
	exits      atomic.Int64
}

func newSite(t *testing.T, weir string, seed int, flags ...string) *site {
	s := &site{t: t, weir: weir, dir: t.TempDir(), disk: t.TempDir(), random: rand.New(rand.NewPCG(uint64(seed), 0))}
	if s.smallDisk = canMount && syscall.Mount("tmpfs", s.disk, "tmpfs", 0, roomy) == nil; s.smallDisk {
		t.Cleanup(func() { must(t, syscall.Unmount(s.disk, syscall.MNT_DETACH)) })
	}
	options := cluster.Options{Lab: true, MaxProcs: 2, SegmentBytes: 256 << 10, IndexSpan: 512}
	if i := slices.Index(flags, "--check-every"); i >= 0 { // so that a restore does not hold a short test up for a minute
		every, err := time.ParseDuration(flags[i+1])
		must(t, err)
		options.OutboxTurn = every * 4 / 3
	}
	s.cluster = clustertest.StartProgram(t, weir, options)
	key := client.GenerateKey()
	key.Gateway = "shop"
	must(t, s.cluster.AddGateways(t.Context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))

	var reserved ports.Set
	t.Cleanup(reserved.Release)
	port, err := reserved.Reserve(0)
	must(t, err)
	s.proxy = &proxy{t: t, address: ports.Address(port), validators: s.cluster.HTTPAddrs()}
	if kind := []labproxy.Kind{"", labproxy.Nginx, labproxy.HAProxy}[seed%3]; kind != "" {
		shipped, err := labproxy.Start(t.Context(), labproxy.Options{Kind: kind, Dir: t.TempDir(), Upstreams: s.cluster.HTTPAddrs(), Threads: 1})
		must(t, err)
		t.Cleanup(shipped.Close)
		t.Log("behind", kind)
		s.proxy.validators = []string{shipped.Addr()}
	}
	s.proxy.listen()
	t.Cleanup(s.proxy.close)
	status, err := s.cluster.Status(t.Context(), 0)
	must(t, err)
	must(t, errors.Join(client.SaveKey(s.dir+"/key", key), os.WriteFile(s.dir+"/token", []byte(token), 0o600), os.WriteFile(s.dir+"/skew", nil, 0o600),
		os.WriteFile(s.dir+"/profile", fmt.Appendf(nil, "endpoints: [http://%s]\nlog_id: %s\n", s.proxy.address, status.LogID), 0o600)))
	s.setClock(0)
	s.startOutbox(flags)
	return s
}

// replica is another outbox of the same gateway, behind the same proxy.
func (s *site) replica(flags ...string) *site {
	other := &site{t: s.t, weir: s.weir, dir: s.dir, disk: s.t.TempDir()}
	other.startOutbox(flags)
	return other
}

func (s *site) startOutbox(flags []string) {
	var reserved ports.Set
	t, weir, log := s.t, s.weir, s.t.TempDir()+"/outbox.log"
	t.Cleanup(reserved.Release)
	port, err := reserved.Reserve(0)
	must(t, err)
	s.merchant = newMerchant("http://" + ports.Address(port))
	must(t, exec.Command(weir, "outbox", "init", "--dir", s.unused()).Run())
	must(t, exec.Command(weir, "outbox", "init", "--dir", s.folder()).Run())
	s.box = child.New(child.Spec{
		Name: "the outbox", Path: weir, Log: log, Env: []string{"GOMAXPROCS=2", "SKEW_FILE=" + s.dir + "/skew", "NO_READS=" + s.dir + "/no-reads"},
		Args: append([]string{"outbox", "--dir", s.folder(), "--listen", ports.Address(port), "--profile", s.dir + "/profile",
			"--key", s.dir + "/key", "--token-file", s.dir + "/token"}, flags...),
		Crashed: func(err error) {
			if s.exits.Add(1); !s.mayExit.Load() || !strings.Contains(err.Error(), "(status ") || strings.Contains(err.Error(), "goroutine ") {
				t.Error(err)
			}
		},
	})
	var supervising sync.WaitGroup
	supervising.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if s.supervisor.TryLock() {
				if err := s.box.Start(); err != nil {
					t.Error(err)
				}
				s.supervisor.Unlock()
			}
		}
	})
	t.Cleanup(func() {
		supervising.Wait()
		child.Kill(s.box)
		if text, _ := os.ReadFile(log); t.Failed() {
			t.Logf("the outbox's log ends:\n%s", text[max(0, len(text)-12000):])
		}
	})
	s.awaitUp()
}

func (s *site) folder() string { return s.disk + "/outbox" }

// unused is an empty outbox, such as may lie beneath the mount point of the real one.
func (s *site) unused() string { return s.disk + "/unused" }

func (s *site) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *site) await(what string, met func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !met(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			status, _ := s.status()
			s.t.Fatalf("gave up waiting for %s; the status is %+v", what, status)
		}
	}
}

func (s *site) up() bool {
	_, ok := s.status()
	return ok
}

func (s *site) awaitUp() { s.t.Helper(); s.await("the outbox to answer", s.up) }

// whileDown ends the outbox by SIGKILL or SIGTERM, and lets it start again after do.
func (s *site) whileDown(kill bool, do func()) {
	s.supervisor.Lock()
	defer s.supervisor.Unlock()
	if kill {
		child.Kill(s.box)
	} else if err := s.box.Stop(s.context()); err != nil && (!s.mayExit.Load() || errors.Is(err, context.DeadlineExceeded)) {
		s.t.Error(err)
	}
	do()
}

func (s *site) setClock(skew time.Duration) {
	must(s.t, os.Truncate(s.dir+"/skew", skewBase+int64(skew.Seconds())))
}

func (s *site) linger() { time.Sleep(time.Duration(100+s.random.IntN(900)) * time.Millisecond) }

func (s *site) coin() bool { return s.random.IntN(2) == 0 }

func pick[T any](s *site, among ...T) T { return among[s.random.IntN(len(among))] }
