//go:build extras

package bench_test

import (
	"context"
	"encoding/binary"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/lab/bench"
)

const (
	commitEvery = 5 * time.Millisecond
	// A fastLog keeps records for keptFor, at its full rate, and IDs for one to two times as long.
	keptFor = 10 * time.Second
	// One signature in verifyEvery is checked.
	verifyEvery = 1024
)

// fastLog is a cluster in memory that is faster than a real one. It takes small writes at a set rate, whoever sends them.
type fastLog struct {
	*fakeLog
	rate float64
	// plantAt is the position from which it loses one write, doubles one and swaps two.
	plantAt uint64

	slots []slot // a ring
	ids   [256]struct {
		sync.Mutex
		newer, older map[api.ID]uint64
	}
	credit atomic.Int64
	last   atomic.Uint64
	// filling is held for reading while positions that have been given out are still empty.
	filling sync.RWMutex

	mu      sync.Mutex
	applied uint64
	more    chan struct{}
	answers []func()
	passed  map[uuid.UUID]uint32
}

type slot struct {
	id                      api.ID
	nameBytes, payloadBytes uint16
	name                    [28]byte
	signature               [api.SignatureBytes]byte
	payload                 [272]byte
}

func newFastLog(rate float64) *fastLog {
	l := &fastLog{fakeLog: newFakeLog(), rate: rate, slots: make([]slot, int(rate*keptFor.Seconds())), more: make(chan struct{}), passed: map[uuid.UUID]uint32{}}
	for i := range l.slots {
		l.slots[i].nameBytes = 1 // so that the pages are there before the load
	}
	for i := range l.ids {
		size := len(l.slots)/len(l.ids) + 2
		l.ids[i].newer, l.ids[i].older = make(map[api.ID]uint64, size), make(map[api.ID]uint64, size)
	}
	return l
}

func (l *fastLog) start(b *testing.B) *bench.Remote {
	ctx, stop := context.WithCancel(context.Background())
	b.Cleanup(stop)
	// With the ring in the heap, the usual setting would take gigabytes of fresh pages for garbage.
	usual := debug.SetGCPercent(10)
	b.Cleanup(func() { debug.SetGCPercent(usual) })
	go func() {
		for before := time.Now(); ctx.Err() == nil; time.Sleep(commitEvery) {
			now := time.Now()
			if l.credit.Load() < int64(10*l.rate*commitEvery.Seconds()) {
				l.credit.Add(int64(l.rate * now.Sub(before).Seconds()))
			}
			before = now
			l.commit()
		}
	}()
	return serveValidators(b, 9, func(i int) service.Service { return fastValidator{l, &fakeValidator{l.fakeLog, i}} })
}

func (l *fastLog) commit() {
	l.filling.Lock()
	l.mu.Lock()
	answers := l.answers
	close(l.more)
	l.applied, l.answers, l.more = l.last.Load(), nil, make(chan struct{})
	l.mu.Unlock()
	l.filling.Unlock()
	for _, done := range answers {
		done()
	}
}

func (l *fastLog) slot(position uint64) *slot { return &l.slots[position%uint64(len(l.slots))] }

// position finds an ID, or if it is given a position, stores that.
func (l *fastLog) position(id api.ID, given uint64) uint64 {
	ids := &l.ids[id[15]]
	ids.Lock()
	defer ids.Unlock()
	if given == 0 {
		return max(ids.newer[id], ids.older[id])
	}
	if len(ids.newer) > len(l.slots)/len(l.ids) {
		ids.newer, ids.older = ids.older, ids.newer
		clear(ids.newer)
	}
	ids.newer[id] = given
	return given
}

// take commits all of a request's new writes, or none.
func (l *fastLog) take(writes []api.Write, results []api.Result, done func()) {
	if l.credit.Load() <= 0 {
		for i := range results {
			results[i] = api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 5}
		}
		done()
		return
	}
	count := 0
	for i := range writes {
		position := l.position(writes[i].ID, 0)
		if results[i] = (api.Result{Outcome: api.Committed, Position: position, Duplicate: position != 0}); !l.genuine(&writes[i]) {
			results[i] = api.Result{Outcome: api.Invalid, Reason: api.BadSignature, Position: 1}
		} else if position == 0 {
			count++
		}
	}
	l.credit.Add(-int64(count))
	l.filling.RLock()
	defer l.filling.RUnlock()
	position := l.last.Add(uint64(count)) - uint64(count)
	for i := range writes {
		if w := &writes[i]; results[i].Position == 0 {
			position++
			s := l.slot(position)
			s.id, s.signature = w.ID, [api.SignatureBytes]byte(w.Signature)
			s.nameBytes, s.payloadBytes = uint16(copy(s.name[:], w.Gateway)), uint16(copy(s.payload[:], w.Payload))
			results[i].Position = l.position(w.ID, position)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.plantAt > 0 && position > l.plantAt && count >= 4 {
		l.plantAt = 0
		*l.slot(position) = *l.slot(position - 1)
		*l.slot(position - 2), *l.slot(position - 3) = *l.slot(position - 3), *l.slot(position - 2)
	}
	l.answers = append(l.answers, done)
}

func (l *fastLog) genuine(w *api.Write) bool {
	if binary.BigEndian.Uint16(w.ID[14:])%verifyEvery != 0 {
		return true
	}
	key, _ := l.keys.Load(w.Gateway)
	return api.Verify(api.Ed25519, key.(*[api.KeyBytes]byte), api.AppendSigned(nil, l.Info().LogID, w.Gateway, w.ID, w.Payload), w.Signature)
}

func (l *fastLog) record(position uint64) api.Record {
	s := l.slot(position)
	return api.Record{Position: position, Gateway: unsafe.String(&s.name[0], s.nameBytes), ID: s.id, Payload: s.payload[:s.payloadBytes], Signature: s.signature[:]}
}

// fastValidator is a fakeValidator in front of a fastLog.
type fastValidator struct {
	log *fastLog
	*fakeValidator
}

func (v fastValidator) Info() api.Info {
	info := v.fakeValidator.Info()
	info.Signatures = api.Ed25519
	return info
}

func (v fastValidator) Status() api.Status {
	status := v.fakeValidator.Status()
	status.Info, status.Lab = v.Info(), true
	return status
}

func (v fastValidator) Submit(writes []api.Write, results []api.Result, done func()) {
	v.log.take(writes, results, done)
}

func (v fastValidator) SubmitGroup(requests []service.Request) {
	for _, r := range requests {
		v.log.take(r.Writes, r.Results, r.Done)
	}
}

func (v fastValidator) SubmitRequest(r service.Request, settled []int32) []int32 {
	if r.Order != nil {
		v.submitOrdered(*r.Order, r.Writes, r.Results, r.Done)
	} else {
		v.Submit(r.Writes, r.Results, r.Done)
	}
	return settled
}

// submitOrdered holds a request that comes early until the next commit.
func (v fastValidator) submitOrdered(order api.Order, writes []api.Write, results []api.Result, done func()) {
	l := v.log
	due := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.passed[order.Sequence] == order.Offset
	}
	for waited := time.Duration(0); !due(); waited += time.Millisecond {
		if time.Sleep(time.Millisecond); waited > commitEvery {
			copy(results, slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: api.OutOfOrder}}, len(results)))
			done()
			return
		}
	}
	answered := make(chan struct{})
	l.take(writes, results, func() { close(answered) })
	if l.mu.Lock(); results[0].Outcome == api.Committed {
		l.passed[order.Sequence] += uint32(len(writes))
	}
	l.mu.Unlock()
	<-answered
	done()
}

func (v fastValidator) Applied() (uint64, <-chan struct{}) {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	return v.log.applied, v.log.more
}

func (v fastValidator) Scan(from uint64, limit int, _ api.Filter, visit func(*api.Record)) (api.Page, error) {
	last, _ := v.Applied()
	first := last - min(last, uint64(len(v.log.slots))*9/10) + 1
	if from != 0 && from < first {
		return api.Page{}, &api.Error{Reason: api.Trimmed, FirstPosition: first}
	}
	page := api.Page{Next: max(from, first), Last: last}
	for record := new(api.Record); page.Next <= last && limit > 0; page.Next, limit = page.Next+1, limit-1 {
		*record = v.log.record(page.Next)
		visit(record)
	}
	return page, nil
}

func (v fastValidator) Lookup(_ context.Context, _ string, id api.ID, _ uint64) (api.Record, error) {
	if position := v.log.position(id, 0); position != 0 {
		return v.log.record(position), nil
	}
	return api.Record{}, api.Errorf(api.NotFound, "no such write")
}
