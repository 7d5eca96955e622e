//go:build extras

package faults

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// The model is a list that only grows. Every state is therefore a prefix of the
// log as it was read at the end, and is kept as that prefix's length.
type operation interface {
	// step reports whether a list could have given the operation's answer, and its
	// length afterwards.
	step(final *finalLog, length uint64) (legal bool, after uint64)
}

type finalLog struct {
	ids       []api.ID
	positions map[api.ID]uint64
}

// appended is the attempt that put an ID into the log.
type appended struct {
	id       api.ID
	position uint64
}

func (op appended) step(final *finalLog, length uint64) (bool, uint64) {
	return op.position == length+1 && final.positions[op.id] == op.position, length + 1
}

// located is a lookup, or a retry that met its original. Zero means not found.
type located struct {
	id       api.ID
	position uint64
}

func (op located) step(final *finalLog, length uint64) (bool, uint64) {
	position := final.positions[op.id]
	if position > length {
		position = 0
	}
	return op.position == position, length
}

// listed is a range read. A page may be short, but not empty while more follows.
type listed struct {
	from, last uint64
	ids        []api.ID
}

func (op listed) step(final *finalLog, length uint64) (bool, uint64) {
	rest := final.ids[min(op.from-1, length):length]
	return op.last == length && len(op.ids) <= len(rest) && slices.Equal(op.ids, rest[:len(op.ids)]) &&
		(len(op.ids) > 0 || len(rest) == 0), length
}

func (final *finalLog) check(history []porcupine.Operation) porcupine.CheckResult {
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) { return input.(operation).step(final, state.(uint64)) },
		Hash: func(state any) uint64 { return state.(uint64) },
	}, history, 2*patience)
}

// recorder gathers what clients asked and were told. It is safe for concurrent use.
type recorder struct {
	*rig
	origin time.Time
	newest atomic.Pointer[api.ID] // of the latest write begun, acknowledged or not
	acked  atomic.Pointer[appended]

	mu      sync.Mutex
	history []porcupine.Operation
	// doubted holds the time of the first attempt with an unknown outcome, for each
	// ID that no attempt is known to have appended.
	doubted map[api.ID]int64
}

func (h *recorder) now() int64 { return int64(time.Since(h.origin)) }

func (h *recorder) add(call int64, op operation) {
	answered := h.now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.history = append(h.history, porcupine.Operation{Input: op, Call: call, Return: answered})
	if op, ok := op.(appended); ok {
		delete(h.doubted, op.id)
	}
}

// write reports whether the attempt was acknowledged. A refusal is no operation.
func (h *recorder) write(ctx context.Context, node int, w *write) bool {
	h.newest.Store(&w.ID)
	call := h.now()
	switch result := h.send(ctx, node, w)[0]; {
	case result.Outcome == api.Unknown:
		h.mu.Lock()
		defer h.mu.Unlock()
		if _, before := h.doubted[w.ID]; !before {
			h.doubted[w.ID] = call
		}
	case result.Duplicate:
		h.add(call, located{w.ID, result.Position})
		return true
	case result.Outcome == api.Committed:
		h.add(call, appended{w.ID, result.Position})
		h.acked.Store(&appended{w.ID, result.Position})
		return true
	}
	return false
}

func (h *recorder) find(ctx context.Context, node int, id api.ID) {
	call := h.now()
	if position, err := h.lookup(ctx, node, id); err == nil {
		h.add(call, located{id, position})
	}
}

func (h *recorder) list(ctx context.Context, node int, from uint64) bool {
	call := h.now()
	page, err := h.read(ctx, node, from, 20)
	if err != nil {
		return false
	}
	op := listed{from: from, last: page.Last}
	for _, record := range page.Records {
		op.ids = append(op.ids, record.ID)
	}
	h.add(call, op)
	return true
}

// client sends each request to any validator, well or ill, until ctx ends. It
// retries some of the writes that fail, and leaves the others in doubt for good.
func (h *recorder) client(ctx context.Context, random *rand.Rand) {
	for w := h.pen.write(); ctx.Err() == nil; time.Sleep(pollPeriod / 2) {
		node, acked := random.IntN(h.Size()), h.acked.Load()
		ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		switch random.IntN(6) {
		case 0, 1:
			if h.write(ctx, node, w) || random.IntN(4) == 0 {
				w = h.pen.write()
			}
		case 2:
			h.find(ctx, node, acked.id)
		case 3:
			h.find(ctx, node, *h.newest.Load())
		default:
			h.list(ctx, node, acked.position-random.Uint64N(min(acked.position, 4)))
		}
		cancel()
	}
}

// finish reads the log. A write in doubt that is in it may have taken effect at
// any time since it was first sent.
func (h *recorder) finish() *finalLog {
	h.await("a last write", func(view) bool { return h.write(h.ctx, 0, h.pen.write()) })
	final := &finalLog{positions: map[api.ID]uint64{}}
	h.must(h.scan(0, h.acked.Load().position, func(record *api.Record) {
		final.ids = append(final.ids, record.ID)
		final.positions[record.ID] = record.Position
	}))
	for id, call := range h.doubted {
		if position := final.positions[id]; position != 0 {
			h.history = append(h.history, porcupine.Operation{Input: appended{id, position}, Call: call, Return: math.MaxInt64})
		}
	}
	return final
}

func TestWritesAndDefaultReadsAreLinearizable(t *testing.T) {
	const clients = 12
	r := start(t, cluster.Options{Disk: cluster.Disk{Sync: 5 * time.Millisecond}})
	h := &recorder{rig: r, origin: time.Now(), doubted: map[api.ID]int64{}}
	r.await("a first write", func(view) bool { return h.write(r.ctx, 0, r.pen.write()) })
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range uint64(clients) {
		running.Go(func() { h.client(ctx, rand.New(rand.NewPCG(1, i))) })
	}
	awaitCommits := func() {
		goal := h.acked.Load().position + 50
		r.await("commits", func(view) bool { return h.acked.Load().position >= goal })
	}

	random := rand.New(rand.NewPCG(2, 0))
	for range size(1, 6) {
		for _, strike := range []func(minority []int) error{
			func(minority []int) error { return r.Kill(minority...) },
			func(minority []int) error { return r.Pause(minority...) },
			func(minority []int) error { return r.Isolate(r.ctx, minority, false) },
			func(minority []int) error { return r.Isolate(r.ctx, minority, true) },
			func(minority []int) error { return r.Isolate(r.ctx, r.except(minority...), true) },
			func(minority []int) error { return r.PowerLoss(random.Uint64(), minority...) },
			func([]int) error {
				r.must(r.PowerLoss(random.Uint64(), r.all()...))
				return r.Restart(r.all()...)
			},
			func([]int) error {
				r.must(r.Kill(r.all()...))
				return r.Restart(random.Perm(r.Size())[:5]...)
			},
		} {
			leader := r.awaitWhole().leader()
			awaitCommits()
			followers := r.except(leader)
			random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
			r.must(strike(append(followers[:random.IntN(4)], leader)))
			awaitCommits()
			r.must(r.Restart(r.all()...))
			r.must(r.Resume(r.ctx, r.all()...))
			r.must(r.Heal(r.ctx))
		}
	}
	awaitCommits()
	stop()
	running.Wait()

	final := h.finish()
	t.Logf("%d operations on %d records; %d writes were left in doubt", len(h.history), len(final.ids), len(h.doubted))
	if verdict := final.check(h.history); verdict != porcupine.Ok {
		t.Fatalf("the verdict on the history is %s", verdict)
	}
	wantStaleReadsRejected(t, final, h.history)
	r.audit()
}

// wantStaleReadsRejected adds to a good history one read that misses a write
// acknowledged just before it began.
func wantStaleReadsRejected(t *testing.T, final *finalLog, history []porcupine.Operation) {
	t.Helper()
	ack := history[slices.IndexFunc(history, func(op porcupine.Operation) bool {
		w, ok := op.Input.(appended)
		return ok && w.position > 100
	})]
	missed := ack.Input.(appended)
	for _, stale := range []operation{
		located{id: missed.id},
		listed{from: missed.position - 1, last: missed.position - 1, ids: final.ids[missed.position-2 : missed.position-1]},
	} {
		plant := func(call int64) porcupine.CheckResult {
			return final.check(append(slices.Clone(history), porcupine.Operation{Input: stale, Call: call, Return: ack.Return + 2}))
		}
		if verdict := plant(ack.Return + 1); verdict != porcupine.Illegal {
			t.Errorf("the verdict on a history with the stale read %+v is %s", stale, verdict)
		}
		// Only its time is wrong with it.
		if verdict := plant(0); verdict != porcupine.Ok {
			t.Errorf("the verdict on a history with the early read %+v is %s", stale, verdict)
		}
	}
}
