// Package limits bounds what clients can make a validator hold: connections,
// buffered bytes and readers. The HTTP and gRPC front ends share one Budget.
package limits

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/config"
)

// Budget is all that a validator's clients may use.
type Budget struct {
	Connections Quota
	// Links counts the Connections that speak gRPC, and Calls the calls in progress on them.
	// Each costs about as much as a busy HTTP connection, so they have the same limit until CapGRPC.
	Links, Calls Quota
	Bytes        Quota
	// Transit counts the bytes inside gRPC's transport: messages that have partly
	// arrived, and answers that wait to leave. Nothing can be refused there, only
	// disconnected, so it is kept apart from Bytes, with the same limit.
	Transit Quota
	Readers Quota
	Owners  Owners
	// Questions counts what an edge is passing on beside writes, pages and tails. Writers and consumers need those, so tails must not use them up.
	Questions Quota
	// Listings and Profiles count the lists of gateways and the profiles that are being
	// made. Their sizes are known only afterwards, too late to charge.
	Listings, Profiles Quota

	// Live paces the readers near the end of the log and History the rest, so
	// that a tail never waits behind a replay, and neither takes every core.
	Live, History *Lane
	Shards        Convoy
	// Search paces those who sift the history for one gateway's records.
	Search *Lane
	// Laggards orders the tails of single gateways that are behind.
	Laggards Sweep

	maxSurplus int
	// These hold Connections and Links.
	strangers, strangeLinks strangers
}

// historyShare gives competing replays a sixteenth of the cores while writes come in, if they
// gain on the log with that. Their sockets and garbage cost about as much again outside the lane.
const historyShare = 16

// briskSearch is some ten times what a search's turn takes from the page cache.
const briskSearch = 2 * time.Millisecond

// New returns a Budget for limits whose defaults have been filled in.
func New(l config.Limits) *Budget { return NewFor(threads.Most(), l) }

// NewFor is New for a number of cores.
func NewFor(cores int, l config.Limits) *Budget {
	slots := max(1, cores/4)
	searchSlots := max(1, cores/historyShare)
	search := newLane(searchSlots, max(0, historyShare*searchSlots/cores-1))
	search.brisk = briskSearch
	return &Budget{
		Connections: Quota{limit: int64(l.Connections)},
		Links:       Quota{limit: int64(l.Connections)},
		Calls:       Quota{limit: int64(l.Connections)},
		Bytes:       Quota{limit: l.BufferedBytes},
		Transit:     Quota{limit: l.BufferedBytes},
		Readers:     Quota{limit: int64(l.Readers)},
		Owners:      Owners{Quota: Quota{limit: int64(l.Connections+1) / 2}, bytes: Quota{limit: l.BufferedBytes / 2}, open: map[string]int{}},
		Questions:   Quota{limit: int64(l.Readers)},
		Listings:    Quota{limit: 16},
		Profiles:    Quota{limit: 4},
		Live:        newLane(slots, 0),
		History:     newLane(slots, historyShare*slots/cores-1),
		Search:      search,
		Laggards:    Sweep{free: max(1, cores/2)},
		maxSurplus:  math.MaxInt,
	}
}

// CapConnections lowers the limit on connections, and on those past it that a
// Listener takes only to turn them away. It must come before Listen.
func (b *Budget) CapConnections(admitted, surplus int) {
	b.Connections.limit, b.maxSurplus = min(b.Connections.limit, int64(admitted)), surplus
	b.Owners.limit = (b.Connections.limit + 1) / 2
}

// YieldReadsTo has readers call yield after each millisecond of their work. It must come before any read.
func (b *Budget) YieldReadsTo(yield func()) {
	b.Live.yield, b.History.yield, b.Search.yield = yield, yield, yield
}

// CapGRPC lowers the limits on Links and Calls, for a server whose limit on connections counts on HTTP ones that rest.
func (b *Budget) CapGRPC(most int) {
	b.Links.limit, b.Calls.limit = min(b.Links.limit, int64(most)), min(b.Calls.limit, int64(most))
}

// CapOwners lowers the limit on Owners, for an edge, which holds a connection to a validator for each.
func (b *Budget) CapOwners(most int) { b.Owners.limit = min(b.Owners.limit, int64(most)) }

// ForReads is the quota of the pages and tails that an edge passes on. As at a validator, gateways take no place of a token's.
func (b *Budget) ForReads(showsPass bool) *Quota {
	if showsPass {
		return &b.Owners.Quota
	}
	return &b.Readers
}

// What a client is told when a quota is spent.
var (
	ErrConnections = hint.Errorf(api.OverCapacity, hint.Vacancy, "this server has all the connections that its limit on open files allows, or limits.connections, or an edge's --max-connections")
	ErrCalls       = hint.Errorf(api.OverCapacity, hint.Vacancy, "this server has all the calls in progress that limits.connections allows, or an edge's --max-grpc")
	ErrBytes       = hint.Errorf(api.OverCapacity, hint.Moment, "this validator holds all the request bytes that limits.buffered_bytes allows")
	ErrListings    = hint.Errorf(api.OverCapacity, hint.Moment, "this validator is making all the lists of gateways that it can at once")
	ErrProfiles    = hint.Errorf(api.OverCapacity, hint.Vacancy, "this validator is making all the profiles that it can at once")
	ErrPassOnLimit = hint.Errorf(api.OverCapacity, hint.Vacancy, "this edge is passing on all the requests that --max-readers allows")
	ErrReaders     = hint.Errorf(api.OverCapacity, hint.Vacancy, "this validator has all the readers that limits.readers allows")
)

// LogPace limits a line of the log that clients can cause.
func LogPace() *rate.Sometimes { return &rate.Sometimes{First: 10, Interval: 10 * time.Second} }

// Quota is a counter with a limit. Nothing ever waits for it.
type Quota struct {
	limit    int64
	used     atomic.Int64
	refusals atomic.Uint64
}

// Take takes n, or takes nothing and returns false.
func (q *Quota) Take(n int64) bool {
	taken := q.takeWithin(n, q.limit)
	if !taken {
		q.refusals.Add(1)
	}
	return taken
}

func (q *Quota) takeWithin(n, limit int64) bool {
	for {
		used := q.used.Load()
		if used+n > limit {
			return false
		}
		if q.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
}

// Give returns what Take took.
func (q *Quota) Give(n int64) { q.used.Add(-n) }

// Used is how much is taken now.
func (q *Quota) Used() int64 { return q.used.Load() }

// Limit is the most that can be taken.
func (q *Quota) Limit() int64 { return q.limit }

// Refusals counts the calls of Take that failed.
func (q *Quota) Refusals() uint64 { return q.refusals.Load() }

// Allowance is how many bytes a Lease holds without drawing on the Budget. It
// is part of the price of a connection, and it means that no number of large
// or slow requests can starve a small write.
const Allowance = 32 << 10

// Lease is the bytes that one connection or call holds. It is not safe for
// concurrent use.
type Lease struct {
	quota *Quota
	held  int
}

// Lease returns an empty Lease on a quota of bytes.
func (q *Quota) Lease() Lease { return Lease{quota: q} }

// Grow adds n bytes, or adds nothing and returns false.
func (l *Lease) Grow(n int) bool {
	if more := charged(l.held+n) - charged(l.held); more > 0 && !l.quota.Take(more) {
		return false
	}
	l.held += n
	return true
}

// Shrink returns n bytes.
func (l *Lease) Shrink(n int) {
	if less := charged(l.held) - charged(l.held-n); less > 0 {
		l.quota.Give(less)
	}
	l.held -= n
}

// Release returns every byte.
func (l *Lease) Release() { l.Shrink(l.held) }

func charged(held int) int64 { return int64(max(0, held-Allowance)) }
