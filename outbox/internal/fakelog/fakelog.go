// Package fakelog connects an outbox to the fake validator, in a way that tests can cut off and restore.
package fakelog

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// Key is a gateway's, for tests that need any.
var Key = client.Key{Gateway: "shop", Secret: [api.KeyBytes]byte{7}}

// Log is the fake validator's log, with epochs and ordered sequences.
type Log struct {
	*servicetest.Fake
	// ProxyLimit, if set, is the most bytes of payload that a proxy passes in one request.
	ProxyLimit atomic.Int64
	// Searches counts the requests for a later ID.
	Searches atomic.Int64
	// CheckedIn is the last report that came with no write.
	CheckedIn atomic.Pointer[api.OutboxReport]

	mu      sync.Mutex
	info    api.Info
	reached map[api.ID]uint32 // by ordered sequence
	down    bool
	lookups int
	ahead   time.Duration
	trimmed uint64
	// forgetAtLookup is ForgetAtNextLookup's, and forgotten is the last position that it took.
	forgetAtLookup bool
	forgotten      uint64
}

// New returns an empty log that commits every write.
func New() *Log {
	l := &Log{Fake: servicetest.New(), info: api.Info{LogID: client.NewID(), Epoch: 1, Signatures: api.Ed25519}, reached: map[api.ID]uint32{}}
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
	return client.Config{Transports: []client.Transport{link{log: l}}}
}

// SetDown makes the log unreachable, or brings it back.
func (l *Log) SetDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = down
}

// Restore begins a new epoch that has only the first records.
func (l *Log) Restore(kept int) {
	b := l.Copy()
	b.records = b.records[:kept]
	l.RestoreFrom(b)
}

// Backup is a copy of a log.
type Backup struct {
	epoch      uint64
	recoveries []api.Recovery
	records    []api.Record
}

// Copy returns a backup of the whole log.
func (l *Log) Copy() Backup {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Backup{l.info.Epoch, slices.Clone(l.info.Recoveries), l.Records()}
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
	l.info.Epoch++
	l.info.Recoveries = append(slices.Clone(b.recoveries), api.Recovery{Epoch: l.info.Epoch, FromEpoch: b.epoch, KeptThrough: uint64(kept), Cut: len(damaged) == 0})
}

// HideLater has a search for later IDs take all the present records for trimmed.
func (l *Log) HideLater() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trimmed = uint64(len(l.Records()))
}

// ForgetAtNextLookup trims the whole log, with its IDs, just before the next lookup that is no search.
func (l *Log) ForgetAtNextLookup() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgetAtLookup = true
}

// Lookups counts the calls of LookupOwn.
func (l *Log) Lookups() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lookups
}

// Payloads lists the log.
func (l *Log) Payloads() (payloads []string) {
	for _, record := range l.Records() {
		payloads = append(payloads, string(record.Payload))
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
		l.CheckedIn.Store(new(request.Report()))
		result = api.CheckInResult{Last: uint64(len(l.Records())), Time: api.Time{Time: time.Now().Add(l.ahead)}}
		return nil
	})
	return result, epoch, err
}

func (k link) LookupOwn(ctx context.Context, request api.OwnLookup) (found api.Record, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) (err error) {
		if request.LaterFrom == 0 {
			l.lookups++
			if l.forgetAtLookup {
				l.forgetAtLookup, l.trimmed, l.forgotten = false, uint64(len(l.Records())), uint64(len(l.Records()))
			}
			covers := func(r api.Record) bool { return bytes.Compare(r.ID[:], request.ID[:]) >= 0 }
			if l.forgotten > 0 && slices.ContainsFunc(l.Records()[:l.forgotten], covers) {
				return &api.Error{Reason: api.TooOld, FirstPosition: l.forgotten + 1}
			}
			found, err = l.LookupOwn(ctx, &request)
			return err
		}
		l.Searches.Add(1)
		for _, found = range l.Records() {
			if found.ID.Version() == 4 && found.Position >= request.LaterFrom && api.AnswersLater(request.ID, found.ID) {
				return nil
			}
			// A tombstone does not say where in it an ID was.
			if max(found.Position, l.trimmed) >= request.LaterFrom && found.ID.Version() == 7 && bytes.Compare(found.ID[:], request.ID[:]) > 0 {
				if found.Position > l.trimmed && !api.AnswersLater(request.ID, found.ID) {
					continue
				}
				if found.Position <= l.trimmed { // only the highest is left
					if !api.TakesAnyTrimmed(request.ID) {
						found = api.Record{}
						return &api.Error{Reason: api.Trimmed, FirstPosition: l.trimmed + 1}
					}
					highest := slices.MaxFunc(l.Records()[:l.trimmed], func(a, b api.Record) int { return bytes.Compare(a.ID[:], b.ID[:]) })
					found = api.Record{Position: l.trimmed, ID: highest.ID, Trimmed: true}
				}
				return nil
			}
		}
		found = api.Record{}
		return api.Errorf(api.NotFound, "no later ID")
	})
	return found, epoch, err
}

func (l *Log) tooLarge(writes []api.Write) bool {
	size := 0
	for _, w := range writes {
		size += len(w.Payload)
	}
	limit := l.ProxyLimit.Load()
	return limit > 0 && int64(size) > limit
}

func (k link) Write(_ context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	epoch, err = k.reach(func(l *Log) error {
		if l.tooLarge(writes) {
			return endpoint.ErrProxyLimit
		}
		results = make([]api.Result, len(writes))
		l.Submit(writes, results, func() {})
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
		if writes[0].ID == (api.ID{}) {
			results = []api.Result{{Outcome: api.Invalid, Reason: api.Malformed}}
			return nil
		}
		results = slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: 1}}, len(writes))
		for i := range writes {
			if order.Epoch == l.info.Epoch && l.reached[order.Sequence] == order.Offset+uint32(i) {
				if l.Submit(writes[i:i+1], results[i:i+1], func() {}); results[i].Outcome == api.Committed {
					l.reached[order.Sequence]++
				}
			}
		}
		return nil
	})
	return results, epoch, err
}
