// Package submit carries the writes of one request from a front end's parser
// to the service, and their results back, without allocating.
package submit

import (
	"math/bits"
	"strconv"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/shield"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

// bytesPerWrite covers a Write, its Result and that result once encoded.
const bytesPerWrite = 512

// Batch is the writes of one request.
type Batch struct {
	Writes []api.Write
	// Order is nil unless the request is ordered.
	Order *api.Order
	// Results is complete once Submit has called done.
	Results []api.Result
	// Epoch is the one that their positions belong to.
	Epoch uint64
	// From is the client's connection.
	From *limits.Conn
	// OnFirstPart, unless nil, is called when an edge gets a first part. It must not block.
	OnFirstPart func()
	// OnMiddlePart is service.Request's OnPart.
	OnMiddlePart func(known []int32)
	// These are service.Request's too.
	OnWait  func()
	Starts  ingress.Starts
	Doubted bool

	// settled has the indexes of the results that were known when Submit returned.
	settled []int32
	told    []int32 // in middle parts
	// A middle part may be encoded at the same time as the first.
	runs, middleRuns runs
	rejected         []rejection
	acks             *metrics.Histogram
	started          time.Time
	done             func()
	// finishFunc is b.Finish, bound once because binding allocates.
	finishFunc func()
}

type rejection struct {
	index int
	cause *api.Error
}

// pools holds batches by the logarithm of their capacity.
var pools = make([]sync.Pool, classOf(api.MaxRequestWrites)+1)

func classOf(writes int) int { return bits.Len(uint(max(writes, 1) - 1)) }

// Footprint is the memory to charge for a Batch of so many writes.
func Footprint(writes int) int { return bytesPerWrite << classOf(writes) }

// New returns an empty Batch with room for up to api.MaxRequestWrites writes.
func New(writes int) *Batch {
	class := classOf(writes)
	if b, ok := pools[class].Get().(*Batch); ok {
		return b
	}
	b := &Batch{Writes: make([]api.Write, 0, 1<<class), Results: make([]api.Result, 0, 1<<class)}
	b.finishFunc = b.Finish
	return b
}

// Add appends an empty write for the parser to fill in.
func (b *Batch) Add() *api.Write {
	n := len(b.Writes)
	b.Writes, b.Results = b.Writes[:n+1], b.Results[:n+1]
	return &b.Writes[n]
}

// Reject marks the write added last as one that could not be parsed. It goes to
// the service empty, where it is counted as invalid and can never be accepted,
// and its result then names the true cause.
func (b *Batch) Reject(cause *api.Error) {
	last := len(b.Writes) - 1
	b.Writes[last] = api.Write{}
	b.rejected = append(b.rejected, rejection{last, cause})
}

// SetEpoch gives the writes the epoch that their request names, or zero. It comes just before Submit.
func (b *Batch) SetEpoch(to Target, named uint64) {
	b.Epoch = to.Info().Epoch
	for i := range b.Writes {
		b.Writes[i].Epoch = named
	}
}

// Submit hands the writes on, and is finished with their bytes when it
// returns. It calls done once, perhaps before that; done must not block. The
// Batch may be released only after both.
func (b *Batch) Submit(to Target, acks *metrics.Histogram, done func()) {
	if len(b.Writes) == 0 {
		done()
		return
	}
	b.acks, b.started, b.done = acks, time.Now(), done
	to.submit(b)
}

// Group is unordered batches, none of them empty, that go to the service together.
type Group struct {
	batches  []*Batch
	requests []service.Request
}

// Add is Batch.Submit, but holds the batch until the group's Submit.
func (g *Group) Add(b *Batch, acks *metrics.Histogram, done func()) {
	b.acks, b.started, b.done = acks, time.Now(), done
	g.batches = append(g.batches, b)
}

// Submit empties the group.
func (g *Group) Submit(to Target) {
	if len(g.batches) > 0 {
		to.submitGroup(g)
		clear(g.batches)
		g.batches = g.batches[:0]
	}
}

// Finish is for the Target to call, once Results is complete.
func (b *Batch) Finish() {
	for _, r := range b.rejected {
		b.Results[r.index] = Failure(r.cause)
	}
	var committed uint64
	proved := false
	for i := range b.Results {
		if r := &b.Results[i]; r.Outcome == api.Committed {
			committed, proved = committed+1, proved || shield.ProvesSender(r)
		}
	}
	if proved && b.From != nil {
		b.From.Standing.Prove()
	}
	if committed > 0 {
		b.acks.Observe(time.Since(b.started), committed)
	}
	b.done()
}

// Release recycles b.
func (b *Batch) Release() {
	clear(b.Writes)
	clear(b.Results)
	clear(b.rejected)
	b.Writes, b.Results, b.rejected, b.done = b.Writes[:0], b.Results[:0], b.rejected[:0], nil
	b.told, b.OnMiddlePart, b.OnWait, b.Starts, b.Doubted = b.told[:0], nil, nil, "", false
	b.Order, b.settled, b.From, b.OnFirstPart = nil, b.settled[:0], nil, nil
	pools[classOf(cap(b.Writes))].Put(b)
}

// Failure is the result of a write that a front end turned away by itself: a
// refusal if it had no room, was stopping or lacks the log meant, and otherwise invalid.
func Failure(cause *api.Error) api.Result {
	return api.Result{
		Outcome: cause.Reason.Outcome(), Reason: cause.Reason, RetryAfterMS: cause.RetryAfterMS,
		Field: cause.Field, Message: cause.Message, Scope: cause.Scope,
	}
}

// ErrTooMany fails a request as a whole.
var ErrTooMany = &api.Error{
	Reason: api.TooLarge, Field: "writes",
	Message: "a request holds at most " + strconv.Itoa(api.MaxRequestWrites) + " writes",
}
