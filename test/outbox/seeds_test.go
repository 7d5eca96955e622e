//go:build extras && linux

package outbox

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/outbox"
)

const year = 365 * 24 * time.Hour

func TestSeeds(t *testing.T) {
	t.Parallel()
	weir := build(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, weir, seed)
		})
	}
}

func TestAProxyThatHidesResends(t *testing.T) {
	t.Parallel()
	play(t, build(t), 9)
}

// play strikes once with each fault, in an order that the seed picks. The seed's low bits pick the outbox's flags, and whether the proxy resends.
func play(t *testing.T, weir string, seed int) {
	ordered, keepsPayloads, side := seed&1 == 1, seed&2 == 0, []string{".b", ".a"}[seed>>2&1]
	s := newSite(t, weir, seed, fmt.Sprint("--ordered=", ordered), "--keep", map[bool]string{true: "7d", false: "1s"}[keepsPayloads],
		"--check-every", "500ms", "--timeout", "2s")
	s.ordered, s.keepsPayloads = ordered, keepsPayloads
	s.readLog()
	s.backUp()

	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	gap := pick(s, time.Millisecond, 10*time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	for range 8 {
		callers.Go(func() { s.trade(ctx, gap) })
	}

	restart := func(kill bool) func() { return func() { s.whileDown(kill, func() {}); s.awaitUp() } }
	faults := []struct {
		name   string
		strike func()
	}{
		{"SIGKILL", restart(true)}, {"SIGTERM", restart(false)},
		{"one copy", func() { s.spoilOneCopy(side) }}, {"one copy", func() { s.spoilOneCopy(side) }}, {"one copy", func() { s.spoilOneCopy(side) }},
		{"both copies", s.spoilBothCopies}, {"no store", s.hideStore}, {"failed reads", s.failReads}, {"full disk", s.fillDisk},
		{copiedFiles, func() { s.oldCopy(copiedFiles) }}, {copiedFiles, func() { s.oldCopy(copiedFiles) }}, {unusedFolder, func() { s.oldCopy(unusedFolder) }},
		{"outage", func() { s.proxy.close(); s.linger(); restart(s.coin())(); s.linger(); s.proxy.listen() }},
		{"validators", s.amidKills(s.killValidators)}, {"backup", s.backUp}, {"trim", s.amidKills(s.trim)}, {"trim", s.trim},
		{"restore", s.amidKills(s.restore)}, {"restore", s.restore},
	}
	for _, i := range s.random.Perm(len(faults)) {
		m := pick(s, mischief{}, mischief{stall: true}, mischief{bodyLimit: 64 << 10}, mischief{status: pick(s, 403, 413, 502)},
			mischief{status: pick(s, 200, 400, 401, 404, 409, 410, 429, 503)})
		m.bare, m.resends = s.coin(), seed>>3&1 == 1
		skew := pick(s, 0, 0, 0, year, -year, time.Hour, -5*time.Second)
		t.Logf("%s %s, with the clock out by %v and a proxy of %+v", time.Now().Format("15:04:05.000"), faults[i].name, skew, m)
		s.proxy.mischief.Store(&m)
		s.setClock(skew)
		s.linger()
		// Completion is owed only once the proxy behaves, though it may go on dropping headers.
		calm := time.AfterFunc(2*time.Second, func() { s.proxy.mischief.Store(&mischief{bare: m.bare, resends: m.resends}) })
		faults[i].strike()
		calm.Stop()
	}
	s.proxy.mischief.Store(&mischief{})
	s.setClock(0)
	stop()
	callers.Wait()
	s.finish(len(faults))
}

func (s *site) tryCommit() bool {
	t := s.newTransfer(100)
	return s.ask(http.MethodPut, t, patience).State != "" && s.askAside(http.MethodGet, t, patience, 2*time.Second).State == outbox.Committed
}

// commitOne gets a new transfer into the log.
func (s *site) commitOne() {
	s.t.Helper()
	s.await("a new transfer to commit", s.tryCommit)
}

func (s *site) settle() (status outbox.Status) {
	s.t.Helper()
	s.await("the outbox to empty", func() (ok bool) {
		status, ok = s.status()
		return ok && status.Epoch == s.epoch && status.Waiting+status.Cancelling == 0
	})
	return status
}

// finish lets the outbox settle with no restart, puts again what it calls lost, and checks the record.
func (s *site) finish(faults int) {
	s.readLog()
	s.commitOne()
	status := s.settle()
	if status.Lost+status.TooOld > 0 && len(status.Problems) == 0 || status.Forgot {
		s.t.Errorf("the status ends as %+v", status)
	}
	lost := status.Lost
	s.eachOf(s.all(), func(t *transfer) {
		if s.ask(http.MethodGet, t, patience).State == outbox.Lost {
			s.ask(http.MethodPut, t, patience)
		}
	})
	status = s.settle()
	s.eachOf(s.all(), func(t *transfer) { s.ask(http.MethodGet, t, patience) })
	s.whileDown(false, s.readLog)

	found := s.violations()
	s.t.Logf("%d transfers, %d faults, %d violations; %d committed, %d cancelled, %d too old, %d lost and put again",
		len(s.transfers), faults, len(found), status.Committed, status.Cancelled, status.TooOld, lost)
	if len(found) > 0 {
		s.t.Error(strings.Join(found[:min(len(found), 8)], "\n"))
	}
}

func TestAProxyLimitDoesNotStallABacklog(t *testing.T) {
	t.Parallel()
	weir := build(t)
	for _, ordered := range []bool{false, true} {
		s := newSite(t, weir, 0, fmt.Sprint("--ordered=", ordered))
		s.ordered = ordered
		s.proxy.close()
		s.proxy.mischief.Store(&mischief{bodyLimit: 64 << 10})
		if !ordered { // it can never pass, and must hold back no other
			s.insist(http.MethodPut, s.newTransfer(100<<10))
		}
		const backlog = 5000
		for range backlog {
			s.insist(http.MethodPut, s.newTransfer(1000))
		}
		s.proxy.listen()
		began := time.Now()
		s.await("the backlog to pass", func() bool { status, _ := s.status(); return status.Committed == backlog })
		t.Logf("%d transfers passed in %v", backlog, time.Since(began))
		s.proxy.mischief.Store(&mischief{})
		s.whileDown(false, func() {})
		s.finish(1)
	}
}
