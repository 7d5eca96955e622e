// Package fakelog connects an outbox to the fake validator, in a way that tests can cut off and restore.
package fakelog

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// Key is a gateway's, for tests that need any.
var Key = client.Key{Gateway: "shop", Secret: [api.KeyBytes]byte{7}}

// Log is the fake validator's log, with epochs and ordered sequences.
type Log struct {
	*servicetest.Fake
	// ProxyLimit, if set, is the most bytes of payload that a proxy passes in one request.
	ProxyLimit atomic.Int64
	// Turn is the length of the turns after a restore. With zero the log states none, like a validator of release 0.6.0.
	Turn atomic.Int64
	// Remembers is for how many seconds it says that it remembers IDs.
	Remembers atomic.Int64
	// Spelling is the gateway's api.StatedSpelling.
	Spelling atomic.Uint32
	// SpelledAt is when it was declared, in Unix milliseconds.
	SpelledAt atomic.Int64
	// Bundled counts the writes that have committed in bundles, which the gateway is allowed unless Unbundles is set.
	Bundled   atomic.Int64
	Unbundles atomic.Bool
	// CheckedIn is the last report that came with no write.
	CheckedIn atomic.Pointer[api.OutboxReport]
	// Withdrawn has the source and the time of the last withdrawal.
	Withdrawn atomic.Pointer[api.OutboxReport]

	mu      sync.Mutex
	info    api.Info
	reached map[api.ID]uint32 // by ordered sequence
	places  map[api.ID]api.BundlePlace
	legs    map[api.ID]int
	down    bool
	lookups int
	turns   outboxes.Turns
	// servedAt is when turns last counted the time.
	servedAt time.Time
	ahead    time.Duration
	horizon
	deadline
}

// horizon is what trims have done to the log.
type horizon struct {
	// The records through trimmed are gone, and the IDs of those through forgotten. Their highest is limit.
	trimmed, forgotten uint64
	limit              api.ID
}

// New returns an empty log that commits every write.
func New() *Log {
	l := &Log{Fake: servicetest.New(), info: api.Info{LogID: client.NewID(), Epoch: 1, Signatures: api.Ed25519, Level: 5}, reached: map[api.ID]uint32{}}
	l.servedAt, l.places, l.legs = time.Now(), map[api.ID]api.BundlePlace{}, map[api.ID]int{}
	l.Turn.Store(int64(100 * time.Millisecond))
	l.OncePerID, l.Date = true, func(uint64) api.Time { return api.Time{Time: time.Now().Add(l.ahead)} }
	return l
}

// NewAs is New for a given identity.
func NewAs(id api.LogID, epoch uint64) *Log {
	l := New()
	l.info.LogID, l.info.Epoch = id, epoch
	return l
}

// Cluster is the configuration of a client for the log.
func (l *Log) Cluster() client.Config {
	l.mu.Lock()
	defer l.mu.Unlock()
	return client.Config{LogID: l.info.LogID, Transports: []client.Transport{link{log: l}}}
}

// SetDown makes the log unreachable, or brings it back.
func (l *Log) SetDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serve()
	l.down = down
}

func (l *Log) serve() {
	if !l.down {
		l.turns.Serve(time.Since(l.servedAt))
	}
	l.servedAt = time.Now()
}

// Restore begins a new epoch that has only the first records.
func (l *Log) Restore(kept int) {
	b := l.Copy()
	b.records = b.records[:kept]
	l.RestoreFrom(b)
}

// Grow begins a new epoch that loses nothing.
func (l *Log) Grow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serve()
	l.turns.Grow()
	from := l.info.Epoch
	l.info.Epoch = api.NextEpoch(0, rand.Uint64(), from)
	l.info.Recoveries = append(slices.Clone(l.info.Recoveries), api.Recovery{Epoch: l.info.Epoch, FromEpoch: from, KeptThrough: uint64(len(l.Records())), Cut: true, Lossless: true})
}

// Backup is a copy of a log.
type Backup struct {
	epoch      uint64
	recoveries []api.Recovery
	records    []api.Record
	horizon
}

// Copy returns a backup of the whole log.
func (l *Log) Copy() Backup {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Backup{l.info.Epoch, slices.Clone(l.info.Recoveries), l.Records(), l.horizon}
}

// RestoreFrom begins a new epoch from a backup. It is a salvage if the records at some
// positions, in rising order, are damaged.
func (l *Log) RestoreFrom(b Backup, damaged ...int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	records, kept := slices.Clone(b.records), len(b.records)
	for _, position := range slices.Backward(damaged) {
		records[position-1], kept = api.Record{}, position-1
	}
	l.Replace(records)
	l.exemptThrough = time.Now()
	l.horizon, l.turns, l.servedAt = b.horizon, outboxes.Turns{}, time.Now()
	l.info.Epoch = api.NextEpoch(0, rand.Uint64(), l.info.Epoch)
	l.info.Recoveries = append(slices.Clone(b.recoveries), api.Recovery{Epoch: l.info.Epoch, FromEpoch: b.epoch, KeptThrough: uint64(kept), Cut: len(damaged) == 0})
}

// Trim drops all the present records, and forgets their IDs too unless it should remember them.
func (l *Log) Trim(remember bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trimmed = uint64(len(l.Records())); remember {
		return
	}
	l.forgotten = l.trimmed
	for _, r := range l.Records() {
		if r.ID.Version() == 7 && bytes.Compare(r.ID[:], l.limit[:]) > 0 {
			l.limit = r.ID
		}
	}
}

// Limit is the highest ID that the log has forgotten.
func (l *Log) Limit() api.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.limit
}

func (h *horizon) bars(id api.ID) bool {
	return id.Version() == 7 && bytes.Compare(id[:], h.limit[:]) <= 0
}

// Downgrade makes it a log of release 0.4.0.
func (l *Log) Downgrade() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.info.Level = 0
}

// Upgrade undoes Downgrade.
func (l *Log) Upgrade() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.info.Level, l.info.UpgradedAt = 5, api.Time{Time: time.Now().Add(l.ahead)}
}

// Epoch returns the present one.
func (l *Log) Epoch() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.info.Epoch
}

// Lookups counts the calls of LookupOwn.
func (l *Log) Lookups() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lookups
}

// Payloads lists the log, without its voids.
func (l *Log) Payloads() (payloads []string) {
	for _, record := range l.Records() {
		if !record.Void {
			payloads = append(payloads, string(record.Payload))
		}
	}
	return payloads
}

// Clone returns a log with the same identity and records.
func (l *Log) Clone() *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	clone := New()
	clone.info = l.info
	clone.Replace(l.Records())
	return clone
}

// SetClock dates the records from now on so far ahead of this process's clock.
func (l *Log) SetClock(ahead time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ahead = ahead
}

// link is the way to a Log.
type link struct {
	client.Transport // the calls that an outbox never makes
	log              *Log
}

func (link) Close() error { return nil }

// reach makes a call within one epoch, unless the log is down.
func (k link) reach(call func(l *Log) error) (epoch uint64, err error) {
	k.log.mu.Lock()
	defer k.log.mu.Unlock()
	if k.log.down {
		return 0, client.ErrUnreachable
	}
	return k.log.info.Epoch, call(k.log)
}

func (k link) Info(context.Context) (info api.Info, err error) {
	_, err = k.reach(func(l *Log) error { info = l.info; return nil })
	return info, err
}

func (k link) CheckIn(_ context.Context, request api.CheckIn) (result api.CheckInResult, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) error {
		if request.TimeUS == 0 {
			l.expire(&request, &result)
			return nil
		}
		defer l.expire(&request, &result)
		if request.Moved {
			l.Withdrawn.Store(new(request.Report()))
		} else {
			l.CheckedIn.Store(new(request.Report()))
		}
		result = api.CheckInResult{Last: uint64(len(l.Records())), Time: api.Time{Time: time.Now().Add(l.ahead)}}
		l.serve()
		result.Bundles, result.SpelledAt = !l.Unbundles.Load(), api.TimeOf(l.SpelledAt.Load())
		result.RememberIDSeconds, result.Spelling = l.Remembers.Load(), api.StatedSpelling(l.Spelling.Load())
		if l.turns.CheckIn(1, &request, time.Duration(l.Turn.Load()), &result); result.TurnMS == 0 {
			result.Turn, result.ResendBelow = api.TurnUnstated, 0
		}
		return nil
	})
	return result, epoch, err
}

func (k link) LookupOwn(ctx context.Context, request api.OwnLookup) (found api.Record, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) (err error) {
		if l.bars(request.ID) {
			return &api.Error{Reason: api.TooOld, FirstPosition: l.forgotten + 1}
		}
		l.lookups++
		if found, err = l.Lookup(ctx, request.Gateway, request.ID, 0); err == nil && found.Position <= l.trimmed {
			found.Payload, found.Trimmed = nil, true
		} else if err == nil {
			found.Bundle = l.places[found.ID]
		}
		return err
	})
	return found, epoch, err
}

func (l *Log) take(w api.Write) (result api.Result) {
	if stated := w.Outbox.Spelling; stated != 0 && stated.Spelling() != api.StatedSpelling(l.Spelling.Load()).Spelling() {
		return api.Result{Outcome: api.Invalid, Reason: api.Rejected, Field: "spelling"}
	}
	if l.bars(w.ID) {
		return api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: l.forgotten}
	}
	if !w.Void && l.fate(w.ID) == api.FateExpired {
		return api.Result{Outcome: api.Refused, Reason: api.Late}
	}
	results := make([]api.Result, 1)
	l.Submit([]api.Write{w}, results, func() {})
	results[0].Bundles = results[0].Outcome == api.Committed && !l.Unbundles.Load()
	return results[0]
}

// taker returns take for a request's writes, which must be given in turn. It unbundles as a real log does, but
// a test's Judge may still commit part of a bundle.
func (l *Log) taker(writes []api.Write) func(i int) api.Result {
	known := func(w api.Write) bool {
		_, err := l.Lookup(context.Background(), w.Gateway, w.ID, 0)
		return err == nil || l.bars(w.ID)
	}
	start, end, spoilt := 0, 0, false
	return func(i int) api.Result {
		if count := int(writes[i].Bundle.Count); count > 0 {
			start, end, spoilt = i, i+count, slices.ContainsFunc(writes[i:i+count], known)
		}
		if i < end && (l.Unbundles.Load() || spoilt && !known(writes[i])) {
			return api.Result{Outcome: api.Refused, Reason: api.Unbundle}
		}
		result, legs := l.take(writes[i]), 0
		if count := int(writes[i].Bundle.Count); count > 1 && !writes[i].Void && writes[i+1].ID == api.LegID(writes[i].ID, 1, count) {
			legs = count - 1
		}
		if result.Duplicate && legs != l.legs[writes[i].ID] {
			return api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: result.Position}
		}
		if result.Outcome == api.Committed && !result.Duplicate {
			l.legs[writes[i].ID] = legs
			if delete(l.places, writes[i].ID); i < end {
				l.places[writes[i].ID] = api.BundlePlace{Index: uint16(i - start), Bundle: writes[start].Bundle}
				l.Bundled.Add(1)
			}
		}
		return result
	}
}

func (l *Log) tooLarge(writes []api.Write) bool {
	size := 0
	for _, w := range writes {
		size += len(w.Payload)
	}
	limit := l.ProxyLimit.Load()
	return limit > 0 && int64(size) > limit
}

func (k link) Write(ctx context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) error {
		if l.tooLarge(writes) {
			return endpoint.ErrProxyLimit
		}
		if client.EpochOf(ctx) != strconv.FormatUint(l.info.Epoch, 10) {
			return api.Errorf(api.WrongEpoch, "the log is in another epoch")
		}
		take := l.taker(writes)
		for i := range writes {
			results = append(results, take(i))
		}
		return nil
	})
	return results, epoch, err
}

// WriteOrdered refuses a request that has overtaken another, where a real log would hold it.
func (k link) WriteOrdered(_ context.Context, order api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) error {
		if l.tooLarge(writes) {
			return endpoint.ErrProxyLimit
		}
		results = slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: 1}}, len(writes))
		take := l.taker(writes)
		for i := range writes {
			if order.Epoch == l.info.Epoch && l.reached[order.Sequence] == order.Offset+uint32(i) {
				if results[i] = take(i); results[i].Outcome == api.Committed {
					l.reached[order.Sequence]++
					continue
				}
				l.tellConflicts(writes[i+1:], results[i+1:])
			}
		}
		return nil
	})
	return results, epoch, err
}

// tellConflicts is for the writes behind a failure, whose IDs a leader has checked together with its own.
func (l *Log) tellConflicts(writes []api.Write, results []api.Result) {
	held := map[api.ID]api.Record{}
	for _, r := range l.Records() {
		held[r.ID] = r
	}
	for i, w := range writes {
		if r, ok := held[w.ID]; ok && !l.bars(w.ID) && (r.Void != w.Void || !bytes.Equal(r.Payload, w.Payload)) {
			results[i] = api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: r.Position, Void: r.Void}
		}
	}
}
