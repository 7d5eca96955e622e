// Package fakelog is a log in memory, which the outbox's tests can refuse, cut off and restore.
package fakelog

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Key is a gateway's, for tests that need any.
var Key = client.Key{Gateway: "shop", Secret: [api.KeyBytes]byte{7}}

// Log is a client.Transport that takes writes of one gateway.
type Log struct {
	client.Transport // the calls that an outbox never makes

	mu      sync.Mutex
	info    api.Info
	records []api.Write
	reached map[api.ID]uint32 // by ordered sequence
	down    bool
	judge   func(api.Write) api.Result
	backup  *uint64
	lookups int
	dates   map[api.ID]time.Time
	ahead   time.Duration
}

// New returns an empty log that commits every write.
func New() *Log {
	return &Log{info: api.Info{LogID: client.NewID(), Epoch: 1, Signatures: api.Ed25519}, dates: map[api.ID]time.Time{}, reached: map[api.ID]uint32{}}
}

// Cluster is the configuration of a client for the log.
func (l *Log) Cluster() client.Config { return client.Config{Transports: []client.Transport{l}} }

// SetDown makes the log unreachable, or brings it back.
func (l *Log) SetDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = down
}

// Judge has every write answered by judge, unless that returns the zero Result.
// A write whose outcome is unknown commits all the same.
func (l *Log) Judge(judge func(api.Write) api.Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.judge = judge
}

// Restore begins a new epoch that has only the first records.
func (l *Log) Restore(kept int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = l.records[:kept]
	l.info.Recoveries = append(slices.Clone(l.info.Recoveries), api.Recovery{Epoch: l.info.Epoch + 1, FromEpoch: l.info.Epoch, KeptThrough: uint64(kept)})
	l.info.Epoch++
}

// Backup is a copy of a log.
type Backup struct {
	epoch      uint64
	recoveries []api.Recovery
	records    []api.Write
}

// Copy returns a backup of the whole log.
func (l *Log) Copy() Backup {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Backup{l.info.Epoch, slices.Clone(l.info.Recoveries), slices.Clone(l.records)}
}

// RestoreFrom begins a new epoch from a backup. It is a salvage if the records at some
// positions, in rising order, are damaged.
func (l *Log) RestoreFrom(b Backup, damaged ...int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = slices.Clone(b.records)
	kept := len(l.records)
	for _, position := range slices.Backward(damaged) {
		l.records[position-1], kept = api.Write{}, position-1
	}
	l.info.Epoch++
	l.info.Recoveries = append(slices.Clone(b.recoveries), api.Recovery{Epoch: l.info.Epoch, FromEpoch: b.epoch, KeptThrough: uint64(kept)})
}

// BackUp gives the log a backup that holds the first records.
func (l *Log) BackUp(through uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backup = &through
}

// Lookups counts the calls of LookupOwn.
func (l *Log) Lookups() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lookups
}

// Payloads lists the log.
func (l *Log) Payloads() (payloads []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, record := range l.records {
		payloads = append(payloads, string(record.Payload))
	}
	return payloads
}

// Close does nothing, so that the log outlasts its clients.
func (l *Log) Close() error { return nil }

// Info is part of client.Transport.
func (l *Log) Info(context.Context) (api.Info, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down {
		return api.Info{}, client.ErrUnreachable
	}
	return l.info, nil
}

// LookupOwn is part of client.Transport. It leaves out what an outbox does not read.
func (l *Log) LookupOwn(_ context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down {
		return api.Record{}, 0, client.ErrUnreachable
	}
	if request.LaterFrom != 0 {
		for i := request.LaterFrom; i <= uint64(len(l.records)); i++ {
			if id := l.records[i-1].ID; bytes.Compare(id[:], request.ID[:]) > 0 {
				return api.Record{Position: i, ID: id}, l.info.Epoch, nil
			}
		}
		return api.Record{}, l.info.Epoch, api.Errorf(api.NotFound, "no later ID")
	}
	l.lookups++
	i := slices.IndexFunc(l.records, func(record api.Write) bool { return record.ID == request.ID })
	if i < 0 {
		return api.Record{}, l.info.Epoch, api.Errorf(api.NotFound, "no such write")
	}
	return api.Record{Position: uint64(i + 1), Time: api.Time{Time: l.dates[request.ID]}, Payload: l.records[i].Payload, BackedUp: l.backup}, l.info.Epoch, nil
}

// Write is part of client.Transport.
func (l *Log) Write(_ context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	return l.write(nil, writes)
}

// WriteOrdered is part of client.Transport. It refuses a request that has overtaken
// another, where a real log would hold it.
func (l *Log) WriteOrdered(_ context.Context, order api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	return l.write(&order, writes)
}

func (l *Log) write(order *api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down {
		return nil, 0, client.ErrUnreachable
	}
	for i, w := range writes {
		var result api.Result
		if order != nil && (order.Epoch != l.info.Epoch || l.reached[order.Sequence] != order.Offset+uint32(i)) {
			result = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: 1}
		} else if l.judge != nil {
			result = l.judge(w)
		}
		switch result.Outcome {
		case "":
			result = l.commit(w)
		case api.Unknown:
			l.commit(w)
		}
		if order != nil && result.Outcome == api.Committed {
			l.reached[order.Sequence]++
		}
		results = append(results, result)
	}
	return results, l.info.Epoch, nil
}

func (l *Log) commit(w api.Write) api.Result {
	i := slices.IndexFunc(l.records, func(record api.Write) bool { return record.ID == w.ID })
	switch {
	case i < 0:
		l.records, l.dates[w.ID] = append(l.records, w), time.Now().Add(l.ahead)
		return api.Result{Outcome: api.Committed, Position: uint64(len(l.records))}
	case !bytes.Equal(l.records[i].Payload, w.Payload):
		return api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: uint64(i + 1)}
	}
	return api.Result{Outcome: api.Committed, Position: uint64(i + 1), Duplicate: true}
}

// Clone returns a log with the same identity and records.
func (l *Log) Clone() *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &Log{info: l.info, records: slices.Clone(l.records), dates: maps.Clone(l.dates), reached: map[api.ID]uint32{}}
}

// SetClock dates the records from now on so far ahead of this process's clock.
func (l *Log) SetClock(ahead time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ahead = ahead
}
