package reader

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// A watched gateway's runs are remembered for keptPositions. Records less than runGap apart share one.
const keptPositions, runGap = 4 << 20, 256

// watches lets the tails of any number of gateways share one pass over each new entry.
type watches struct {
	// mu is held for writing only to begin or end a watch, so that the pass and the tails do not wait for each other.
	mu        sync.RWMutex
	byGateway map[uint32]*watched
	// through is the last position that has been dealt. It rises after the lists have changed, and before the tails are woken.
	through atomic.Uint64
	// begun is signalled when the first gateway comes to be watched.
	begun chan struct{}
	// kept is keptPositions, but in tests.
	kept uint64
	// toWake is the pass's own.
	toWake []*watched
}

// watched says where one gateway's latest records are.
type watched struct {
	tails []*Watch // under the watches' lock

	mu sync.Mutex
	// runs hold all of its records above after, and up to what has been dealt.
	after uint64
	runs  []run
}

type run struct{ from, through uint64 }

// Watch is one tail's wait for a gateway's records. It needs somebody to call Deal.
type Watch struct {
	// Woken is signalled when Skip may have a new answer.
	Woken <-chan struct{}

	woken   chan struct{}
	all     *watches
	batches *batches.Store
	list    *watched
	gateway uint32
}

// Watch begins to note where a gateway's new records are, until Close.
func (r *Reader) Watch(gateway string) (*Watch, error) {
	number, err := NumberOf(&r.state.Gateways, gateway)
	if err != nil {
		return nil, err
	}
	all := &r.watches
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byGateway) == 0 {
		all.byGateway = map[uint32]*watched{}
		all.raise(r.applied.Load().shown)
		signal(all.begun)
	}
	if all.byGateway[number] == nil {
		all.byGateway[number] = &watched{after: all.through.Load()}
	}
	woken := make(chan struct{}, 1)
	w := &Watch{woken, woken, all, r.batches, all.byGateway[number], number}
	w.list.tails = append(w.list.tails, w)
	return w, nil
}

// raise is for the pass, or for one that holds the lock for writing.
func (all *watches) raise(through uint64) { all.through.Store(max(all.through.Load(), through)) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Close ends the watch.
func (w *Watch) Close() {
	w.all.mu.Lock()
	defer w.all.mu.Unlock()
	if w.list.tails = slices.DeleteFunc(w.list.tails, func(other *Watch) bool { return other == w }); len(w.list.tails) == 0 {
		delete(w.all.byGateway, w.gateway)
	}
}

// Skip moves a position on over others' records. It reports whether there is something to read from there, or else the tail should wait for Woken.
func (w *Watch) Skip(from uint64) (next uint64, read bool) {
	dealt := w.all.through.Load()
	if s, ok := w.list.next(from, dealt); ok {
		return s.From, s.From <= s.Through
	}
	return from, from <= dealt
}

// AtHand reports whether a scan from a position would find its records without a search, and in memory.
func (w *Watch) AtHand(from uint64) bool {
	w.list.mu.Lock()
	defer w.list.mu.Unlock()
	return from > w.list.after && w.batches.IsRecent(from)
}

// next is the gateway's first run from a position, or an empty stretch after one that had been dealt before the call.
// It is not ok where the list cannot tell.
func (l *watched) next(from, dealt uint64) (s timeindex.Stretch, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from <= l.after || from > dealt {
		return s, false
	}
	i, _ := slices.BinarySearchFunc(l.runs, from, func(r run, position uint64) int { return cmp.Compare(r.through, position) })
	if i == len(l.runs) || l.runs[i].from > dealt {
		return timeindex.Stretch{From: dealt + 1, Through: dealt}, true
	}
	return timeindex.Stretch{From: max(l.runs[i].from, from), Through: min(l.runs[i].through, dealt)}, true
}

// next is watched.next for a scan that ends at a position.
func (all *watches) next(gateway uint32, from, last uint64) (s timeindex.Stretch, ok bool) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	if list := all.byGateway[gateway]; list != nil {
		return list.next(from, min(all.through.Load(), last))
	}
	return s, false
}

// Deal goes through the records that are new since the last call, and wakes the tails that they are for. It returns a channel
// that is ready when it should be called again, which is never while nothing is watched. One goroutine at a time may call it.
func (r *Reader) Deal() (again <-chan struct{}) {
	all, applied := &r.watches, r.applied.Load()
	all.mu.RLock()
	idle, from := len(all.byGateway) == 0, all.through.Load()+1
	all.mu.RUnlock()
	if idle {
		return all.begun
	} else if from > applied.shown {
		return applied.more
	}
	if err := r.batches.ReadSome(from, applied.shown, all.wants, func(batch *record.Batch) (uint64, error) {
		if all.wants(batch) {
			_, _ = batch.Records() // so that the tails need not wait for each other; they meet any error themselves
		}
		all.deal(batch, min(batch.Last(), applied.shown))
		return batches.GoOn, nil
	}); err != nil {
		all.giveUp(applied.shown)
	}
	return applied.more
}

// wants reports whether a batch has records of a watched gateway.
func (all *watches) wants(batch *record.Batch) bool {
	all.mu.RLock()
	defer all.mu.RUnlock()
	for i := range batch.Heads {
		if gateway := batch.Heads[i].Gateway; (i == 0 || gateway != batch.Heads[i-1].Gateway) && all.byGateway[gateway] != nil {
			return true
		}
	}
	return false
}

func (all *watches) deal(batch *record.Batch, through uint64) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	gatewayAt := func(position uint64) uint32 { return batch.Heads[position-batch.First].Gateway }
	for from := max(all.through.Load()+1, batch.First); from <= through; {
		same := run{from, from}
		for same.through < through && gatewayAt(same.through+1) == gatewayAt(from) {
			same.through++
		}
		if list := all.byGateway[gatewayAt(from)]; list != nil {
			list.add(same, all.kept)
			all.toWake = append(all.toWake, list)
		}
		from = same.through + 1
	}
	all.raise(through)
	for _, list := range all.toWake {
		list.wake()
	}
	all.toWake = slices.Delete(all.toWake, 0, len(all.toWake))
}

func (l *watched) add(next run, kept uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.runs) - 1; last >= 0 && next.from-l.runs[last].through < runGap {
		l.runs[last].through = next.through
		return
	}
	for len(l.runs) > 0 && l.runs[0].through+kept < next.from {
		l.after, l.runs = l.runs[0].through, l.runs[1:]
	}
	l.runs = append(l.runs, next)
}

func (l *watched) wake() {
	for _, tail := range l.tails {
		signal(tail.woken)
	}
}

// giveUp leaves records that cannot be read to the tails, each of which then finds them in the archive or meets the error.
func (all *watches) giveUp(through uint64) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	for _, list := range all.byGateway {
		list.mu.Lock()
		list.after, list.runs = max(all.through.Load(), through), nil
		list.mu.Unlock()
	}
	all.raise(through)
	for _, list := range all.byGateway {
		list.wake()
	}
}
