package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// watcher is a tail that reads only when it has been woken, or has found that it need not wait.
type watcher struct {
	*Watch
	gateway    uint32
	from, next uint64
	waits      bool
	got        []uint64
}

func (s *script) step(w *watcher, limit int) (did bool) {
	if w.waits {
		select {
		case <-w.Woken:
		default:
			return false
		}
	}
	var read bool
	if w.next, read = w.Skip(w.next); read {
		page, err := s.Scan(w.next, limit, api.Filter{Gateway: shops[w.gateway-1]}, func(r *api.Record) { w.got = append(w.got, r.Position) })
		s.must(err)
		w.next = page.Next
	}
	w.waits = !read
	return true
}

func TestAWatcherIsWokenForEachOfItsRecordsAndNoOthers(t *testing.T) {
	for seed := range uint64(8) {
		random, s := rand.New(rand.NewPCG(seed, 13)), newScript(t)
		s.addShops()
		s.watches.kept = 4000
		var log []stored
		var all []*watcher
		for range 120 {
			records := make([]stored, 1+random.IntN(2*runGap))
			for i := range records {
				records[i].gateway = 1 + uint32(random.IntN(400)/399)
			}
			s.commitStored(record.Date{}, records)
			if log = append(log, records...); random.IntN(3) > 0 {
				s.Deal()
			} else if random.IntN(20) == 0 {
				s.watches.giveUp(uint64(len(log)))
			}
			if len(all) < 4 && random.IntN(10) == 0 {
				w := &watcher{gateway: 1 + random.Uint32N(3), from: 1 + random.Uint64N(uint64(len(log))+500)}
				var err error
				w.Watch, err = s.Watch(shops[w.gateway-1])
				w.next, all = w.from, append(all, w)
				s.must(err)
			} else if len(all) > 0 && random.IntN(40) == 0 {
				all[0].Close()
				all = all[1:]
			}
			for i, w := range all {
				if random.IntN(1+30*(i%2)) == 0 { // so some fall off their lists
					s.step(w, 1+random.IntN(600))
				}
			}
		}
		s.Deal()
		for _, w := range all {
			for s.step(w, 500) {
			}
			if want, _ := (query{gateway: w.gateway}).fullRead(log, w.from); !slices.Equal(w.got, want) {
				t.Fatalf("seed %d: gateway %d from %d got %d records, want %d", seed, w.gateway, w.from, len(w.got), len(want))
			}
		}
		s.commitStored(record.Date{}, []stored{{gateway: 1}})
		s.Deal()
		for _, w := range all {
			if s.step(w, 1) != (w.gateway == 1) {
				t.Fatalf("seed %d: a record of gateway 1 woke %d, or failed to", seed, w.gateway)
			}
			w.Close()
		}
		if s.Deal() != (<-chan struct{})(s.watches.begun) {
			t.Fatal("with no watcher left, it would still wake for each entry")
		}
	}
}
