package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	readBackWorkers, lookupWorkers, checkInWorkers = 128, 1024, 64
	lookupQueue, checkInQueue                      = 4096, 1024
	// Each gateway has one question open at most, and each takes a connection. With 12,000 the generator falls behind: see journal/deadlines.md.
	expiryWorkers, expiryQueue = 4096, state.MaxDeadlines
)

// questions makes the gateways' requests that are no writes: read-backs of writes that have just
// been acknowledged, lookups of older ones, and the check-ins of senders that are held back.
type questions struct {
	site   *site
	ledger *check.Ledger
	turn   atomic.Int64

	readBacks jobs[load.Receipt]
	lookups   jobs[timedLookup]
	checkIns  jobs[api.CheckIn]
	expiries  jobs[expiry]

	mu         sync.Mutex
	counts     report.Counts
	lookupWait report.Histogram
}

type timedLookup struct {
	load.Lookup
	due time.Time
}

type expiry struct {
	request *api.CheckIn
	done    func([]api.Fate)
}

func newQuestions(s *site, ledger *check.Ledger) *questions {
	q := &questions{site: s, ledger: ledger}
	q.readBacks.queue, q.lookups.queue = make(chan load.Receipt, lookupQueue), make(chan timedLookup, lookupQueue)
	q.checkIns.queue = make(chan api.CheckIn, checkInQueue)
	q.expiries.queue = make(chan expiry, expiryQueue)
	return q
}

// ReadBack implements part of load.Observer.
func (q *questions) ReadBack(receipt load.Receipt) { q.readBacks.add(receipt) }

// LookUp implements part of load.Observer.
func (q *questions) LookUp(lookup load.Lookup) { q.lookups.add(timedLookup{lookup, time.Now()}) }

// CheckIn implements part of load.Observer.
func (q *questions) CheckIn(request api.CheckIn) { q.checkIns.add(request) }

// Expire implements part of load.Observer.
func (q *questions) Expire(request api.CheckIn, done func([]api.Fate)) {
	if !q.expiries.add(expiry{&request, done}) {
		go done(nil)
	}
}

func (q *questions) expire(ctx context.Context, e *expiry) {
	var result api.CheckInResult
	if q.post(ctx, api.PathCheckIn, e.request, &result) != nil {
		result.Fates = nil
	}
	e.done(result.Fates)
}

func (q *questions) run(ctx context.Context) {
	var kinds sync.WaitGroup
	kinds.Go(func() { q.readBacks.serve(ctx, readBackWorkers, q.readBack) })
	kinds.Go(func() { q.lookups.serve(ctx, lookupWorkers, q.lookUp) })
	kinds.Go(func() { q.checkIns.serve(ctx, checkInWorkers, q.checkIn) })
	kinds.Go(func() {
		select { // most runs need none of these workers
		case first := <-q.expiries.queue:
			kinds.Go(func() { q.expire(ctx, &first) })
			q.expiries.serve(ctx, expiryWorkers, q.expire)
		case <-ctx.Done():
		}
	})
	kinds.Wait()
}

func (q *questions) answered() bool { return q.readBacks.pending.Load()+q.lookups.pending.Load() == 0 }

// post asks the validator whose turn it is.
func (q *questions) post(ctx context.Context, path string, request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	_, err := q.site.validators.at(int(q.turn.Add(1))).Call(ctx, path, request, answer)
	return err
}

func (q *questions) checkIn(ctx context.Context, request *api.CheckIn) {
	_ = q.post(ctx, api.PathCheckIn, request, new(api.CheckInResult)) // a later report makes up for it
}

// readBack names no position, so it tests the default, linearizable read. Behind
// a proxy nobody knows which validator acknowledged, and each takes its turn.
func (q *questions) readBack(ctx context.Context, receipt *load.Receipt) {
	turn := int(q.turn.Add(1))
	if others := len(q.site.validators.all()) - 1; receipt.Validator >= 0 && others > 0 {
		turn = receipt.Validator + 1 + turn%others
	}
	var record api.Record
	err := q.site.validators.at(turn).get(ctx, api.PathLookup+"?gateway="+receipt.Gateway+"&id="+receipt.ID.String(), &record)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.judge(&receipt.Attempt, &record, err) {
		q.counts.ReadBacks++
	} else {
		q.counts.ReadBacksUnavailable++
	}
}

func (q *questions) lookUp(ctx context.Context, lookup *timedLookup) {
	var record api.Record
	err := q.post(ctx, api.PathOwnLookup, &lookup.Request, &record)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.judge(&lookup.Attempt, &record, err) {
		q.counts.Lookups++
		q.lookupWait.AddWait(time.Since(lookup.due))
	} else {
		q.counts.LookupsUnavailable++
	}
}

// judge shows the ledger how a lookup of an acknowledged write ended, unless it got no answer.
func (q *questions) judge(a *check.Attempt, record *api.Record, err error) (answered bool) {
	switch failure, _ := errors.AsType[*api.Error](err); {
	case api.ReasonOf(err) == api.TooOld:
		q.ledger.TooOld(a, failure.FirstPosition-1)
	case err == nil:
		q.ledger.ReadBack(a, record)
	case api.ReasonOf(err) == api.NotFound:
		q.ledger.ReadBack(a, nil)
	default:
		return false
	}
	return true
}

func (q *questions) fill(m *report.Run) {
	q.mu.Lock()
	defer q.mu.Unlock()
	c := &m.Counts
	c.ReadBacks, c.ReadBacksUnavailable, c.ReadBacksSkipped = q.counts.ReadBacks, q.counts.ReadBacksUnavailable, q.readBacks.undone()
	c.Lookups, c.LookupsUnavailable, c.LookupsSkipped = q.counts.Lookups, q.counts.LookupsUnavailable, q.lookups.undone()
	m.LookupWait.Merge(&q.lookupWait)
}
