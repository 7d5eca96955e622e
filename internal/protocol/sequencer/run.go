package sequencer

import (
	"cmp"
	"math"
	"sort"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// run is consecutive writes of one Forward that share their fate, until they are both settled and indexed.
// Nearly all writes are plainly new, and go from step to step in long runs. Any other is a run by itself,
// or with the rest of its bundle.
type run struct {
	*forward
	from, to int    // among the forward's writes
	chain    *chain // nil unless they are ordered
	sizes    sizes
	// parts takes its place once it has been split.
	parts []*run
	// loose marks the writes of a bundle that stays out of the log.
	loose bool

	stage stage
	// aside is set while it holds no credit. See aside.go.
	aside bool
	// awaited is set if other attempts may wait for one of its IDs.
	awaited bool
	// waits counts the attempts that it has waited behind.
	waits uint8
	// verdict is COMMITTED, the zero value, until something keeps the writes out of the log.
	// It is final only when they are settled.
	verdict  wire.Receipt_Verdict
	position uint64 // of the first
	index    uint64 // of the entry that holds them, once that is proposed
}

// stage is what a run waits for. It only ever moves down this list, but for a
// retry, which is checked again once the attempt before it is out of the way.
type stage uint8

const (
	forEarlierChains  stage = iota // in sequence.early, with its IDs not yet checked
	forEarlierAttempt              // in retries, behind another attempt at its ID
	forLookup                      // in lookups, or in tooOld
	forOrder                       // in its chain, with IDs that have proved to be new
	forCredit                      // in returning
	forProposal                    // in gathered or packing
	forCommit                      // in an entry, or deferred behind one
	settled
)

// sizes is what flow control learns of some writes, as flow.Commit describes.
type sizes struct {
	bytes                        int
	squared, charges, weightLogs float64
}

func sizesOf(heads []record.Head, gateways *state.Registry) (s sizes) {
	lastWeight, logWeight := 1.0, 0.0
	for i := 0; i < len(heads); {
		gateway, bytes, squared := heads[i].Gateway, 0, int64(0)
		for ; i < len(heads) && heads[i].Gateway == gateway; i++ {
			size := heads[i].Size()
			bytes, squared = bytes+size, squared+int64(size)*int64(size)
		}
		size, weight := float64(bytes), float64(cmp.Or(gateways.Brief(gateway).Weight, 1))
		if weight != lastWeight {
			lastWeight, logWeight = weight, math.Log(weight)
		}
		s = sizes{s.bytes + bytes, s.squared + float64(squared), s.charges + size/weight, s.weightLogs + size*logWeight}
	}
	return s
}

// split returns a run for each single write or bundle. They are not yet proposed, and the caller puts them in its place.
func (r *run) split() []*run {
	end := func(from int) int {
		_, to := r.batch.SignedWith(from)
		return to
	}
	count := 0
	for from := r.from; from < r.to; from = end(from) {
		count++
	}
	return r.cutAt(count, end)
}

// cutAt makes so many parts, given where each ends.
func (r *run) cutAt(count int, end func(from int) int) []*run {
	parts, pointers, from := make([]run, count), make([]*run, count), r.from
	for i := range parts {
		w := &parts[i]
		*w, pointers[i] = *r, w
		w.from, w.to = from, end(from)
		w.sizes, from = sizesOf(w.heads(), r.gateways), w.to
	}
	r.parts = pointers
	return pointers
}

// holding is the run that now has one of its writes, by its place in the forward.
func (r *run) holding(at int) *run {
	for r.parts != nil {
		r = r.parts[sort.Search(len(r.parts), func(i int) bool { return r.parts[i].to > at })]
	}
	return r
}

func (r *run) count() int           { return r.to - r.from }
func (r *run) heads() []record.Head { return r.batch.Heads[r.from:r.to] }

// key and number are those of the first write.
func (r *run) key() record.Key { return r.batch.Heads[r.from].Key }
func (r *run) number() uint64  { return r.message.First + uint64(r.from) }

func (r *run) size() record.Amount {
	return record.Amount{Writes: int64(r.count()), Bytes: int64(r.sizes.bytes)}
}

// keptOutOfLog reports whether it has proved to be a retry, or has been turned away.
func (r *run) keptOutOfLog() bool { return r.verdict != wire.Receipt_COMMITTED }

// repeats makes a single write a retry of the one that holds its ID, or a bundle a retry of its copy.
func (r *run) repeats(holder ids.Match) {
	switch r.position = holder.Position; {
	case holder.SamePayload:
		r.verdict = wire.Receipt_DUPLICATE
	case holder.Void:
		r.verdict = wire.Receipt_VOIDED
	default:
		r.verdict = wire.Receipt_CONFLICT
	}
}

// refuse settles writes that stay out of the log.
func (r *run) refuse(verdict wire.Receipt_Verdict) {
	r.verdict = verdict
	r.settle()
}

// settle frees the writes' credit, and queues their receipt if their session lives.
func (r *run) settle() {
	r.takeBack()
	r.stage = settled
	session, size := r.session, r.size()
	session.held, session.account.held = session.held.Minus(size), session.account.held.Minus(size)
	if session.open() {
		session.queueReceipt(r)
	}
}
