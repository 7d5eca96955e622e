package outbox_test

import (
	"sync/atomic"
	"testing"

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
