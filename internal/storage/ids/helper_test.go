package ids

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/internal/storage/disk"
)

// heldAhead holds up every sync of a run that is made ahead, until it is released.
type heldAhead struct {
	disk.FS
	released chan struct{}
}

type heldFile struct {
	disk.File
	released chan struct{}
}

func (h heldAhead) Create(name string) (disk.File, error) {
	file, err := h.FS.Create(name)
	if err == nil && strings.HasPrefix(name, filePrefix+"ahead-") {
		file = heldFile{file, h.released}
	}
	return file, err
}

func (f heldFile) Sync() error {
	<-f.released
	return f.File.Sync()
}

// heldNode has gathered one run of a fast log, whose helper waits for its first sync.
func heldNode(t *testing.T) (n *node, release func()) {
	const span = 2000
	n = newNode(t, newHistory(), Options{Span: span})
	held := heldAhead{n.fs, make(chan struct{})}
	n.fs = held
	n.SetPlan(Plan{RunBytes: 1 << 30, Rate: 2 * maxTable})
	n.history.grow(seeded(1), span)
	n.apply()
	for len(n.worker.ahead.gathered) == 0 {
		_, err := n.Work(1<<20, false)
		must(t, err)
	}
	synctest.Wait()
	return n, sync.OnceFunc(func() { close(held.released) })
}

func TestAFastLogsWorkerFlushesWhileItsSealedRunWaitsForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, release := heldNode(t)
		defer release()
		n.history.grow(seeded(2), 2000)
		for n.apply(); n.view.Load().tiling.end() < n.history.last(); {
			_, err := n.Work(1<<20, false)
			must(t, err)
		}
		if n.Sealed() != 0 {
			t.Fatal("a run was put to use before its sync")
		}
		release()
		n.sealAndTrim(n.history.last())
		n.disk.PowerLoss(seeded(3))
		n.open()
		must(t, n.Verify())
		n.checkEvery(7)
	})
}

func TestCloseEndsAHelperAndLeavesNothingOfItsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, release := heldNode(t)
		closed := make(chan error, 1)
		go func() { closed <- n.Close() }()
		if synctest.Wait(); len(closed) > 0 {
			t.Error("Close returned while the helper had the file")
		}
		release()
		if must(t, <-closed); len(n.files(filePrefix+"ahead-"))+len(n.files(sealedPrefix)) > 0 {
			t.Fatalf("it left %v", n.files(filePrefix))
		}
	})
}

func TestARunWhoseHelperCouldNotSyncIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, release := heldNode(t)
		n.disk.FailSyncs(true)
		release()
		synctest.Wait()
		n.disk.FailSyncs(false)
		if _, err := n.Work(1<<20, false); err == nil || n.Sealed() != 0 {
			t.Fatalf("it sealed through %d, with the error %v", n.Sealed(), err)
		}
		n.sealAndTrim(n.history.last())
		n.checkEvery(7)
	})
}

func TestTheRunsOfALongRushForceNoMergeAtAnyRate(t *testing.T) {
	const seconds = 40 * 60
	n := newNode(t, newHistory(), Options{})
	for _, rate := range []uint64{1_000_000, 2_500_000} {
		n.SetPlan(Plan{Rate: rate})
		v := &view{smallRuns: int(seconds * rate / DefaultSpan), toMerge: tiling{{run: &run{shape: shape{kind: sealed}, size: 1}}}}
		if n.mergeDue(v) {
			t.Errorf("at %d a second, %d runs force a merge", rate, v.smallRuns)
		}
		if v.smallRuns *= 2; !n.mergeDue(v) {
			t.Errorf("at %d a second, %d runs force none", rate, v.smallRuns)
		}
	}
}
