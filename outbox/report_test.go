package outbox_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestTheClusterHearsOfTheWholeOutboxAndThatItHasEmptied(t *testing.T) {
	const transfers = 10_000 // more than the sender holds in memory
	s := newShop(t, outbox.Config{})
	s.log.SetDown(true)
	s.putMany(transfers)
	var most, last atomic.Uint32 // the log judges one write at a time
	s.log.Judge(func(w api.Write) api.Result {
		if w.Outbox.Given {
			most.Store(max(most.Load(), w.Outbox.Waiting))
			last.Store(w.Outbox.Waiting)
		}
		return api.Result{}
	})
	s.log.SetDown(false)
	s.drain()
	s.commit("one-more")
	if most.Load() < transfers*9/10 || most.Load() >= transfers || last.Load() != 0 {
		t.Errorf("the highest report was %d, and the last %d", most.Load(), last.Load())
	}
}

func TestTheClusterHearsOfALostTransferUntilItIsPutAgain(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var last atomic.Pointer[api.OutboxReport]
		s.log.Judge(func(w api.Write) api.Result { last.Store(&w.Outbox); return api.Result{} })
		s.commit("a")
		s.wantKept(keep+time.Minute, 0)
		s.undoAll()
		s.await("a", outbox.Lost)
		for _, next := range []string{"b", "c"} {
			if s.commit(next); last.Load().Waiting != 1 || int64(last.Load().OldestMS) < keep.Milliseconds() {
				s.t.Fatalf("with %s it reported %+v", next, last.Load())
			}
			s.restart()
		}
		if s.commit("a", "d"); last.Load().Waiting != 0 {
			s.t.Fatalf("at last it reported %+v", last.Load())
		}
	})
}

func TestACopyOfAFolderIsAnotherSourceAndARestartIsNot(t *testing.T) {
	s := newShop(t, outbox.Config{})
	var source atomic.Uint32
	s.log.Judge(func(w api.Write) api.Result { source.Store(w.Outbox.Source); return api.Result{} })
	s.commit("a")
	first := source.Load()
	s.restart()
	if s.commit("b"); source.Load() != first || s.Status().Source != first {
		t.Errorf("after a restart, outbox %d reports as %d and shows %d", first, source.Load(), s.Status().Source)
	}
	must(t, s.Close())
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(s.cfg.Dir)))
	s.cfg.Dir = copied
	s.restart()
	if s.commit("c"); source.Load() == first {
		t.Errorf("a copy reports as outbox %d too", first)
	}
	must(t, s.Close())
}

func TestAVoidHidesNoLostTransferFromTheCluster(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		s.wantKept(keep+time.Minute, 0)
		s.undoAll()
		s.await("a", outbox.Lost)
		s.log.Judge(func(w api.Write) api.Result {
			if w.Outbox.Waiting != 1 {
				s.t.Errorf("a void came with the report %+v", w.Outbox)
			}
			return api.Result{}
		})
		s.cancel("b")
		s.wantVoid("b")
		time.Sleep(2 * s.cfg.CheckEvery) // for which a restore holds the next void back
		wantRefusal(s.t, api.TooOld)(s.Put(outbox.Name{Reference: "c", Created: time.Unix(1, 0)}, []byte("c")))
		if time.Sleep(time.Second); s.log.CheckedIn.Load().Waiting != 1 {
			s.t.Errorf("it then reported %+v", s.log.CheckedIn.Load())
		}
	})
}
