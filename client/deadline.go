package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

const (
	// clockJump is the least change in the validators' time for which waiting calls look at their entries again.
	clockJump = time.Second
	// askAgainAfter is the rest after a question that has settled nothing.
	askAgainAfter = 100 * time.Millisecond
	// asksAtOnce is as many lookups as a validator runs for one gateway.
	asksAtOnce = 4
)

// deadline is the gateway's, as its last check-in told it. It goes by the validators' time, so this machine's may be wrong.
type deadline struct {
	api.Deadline
	heardAt time.Time
	// outdated ends when the gateway hears of another deadline, or of a jump in the validators' time.
	outdated context.Context
	outdate  context.CancelFunc
}

// passesAt is when an entry is overdue by this machine's clock. Voids, and IDs with no time, never are.
func (d *deadline) passesAt(e *Entry) (at time.Time, passes bool) {
	if d.MS == 0 || e.Void {
		return time.Time{}, false
	}
	created, dated := api.IDTime(e.ID)
	return d.heardAt.Add(created.Sub(d.OverdueBefore.Time)), dated
}

// lastChance is when an entry is no longer worth sending.
func (d *deadline) lastChance(o *outgoing) (at time.Time, passes bool) {
	at, passes = d.passesAt(o.Entry)
	return at.Add(-pace.LastMoment(time.Duration(d.MS) * time.Millisecond)), passes && !o.insists
}

func (d *deadline) tooLate(o *outgoing, now time.Time) bool {
	last, passes := d.lastChance(o)
	return o.late || passes && !now.Before(last)
}

// urgency orders the callers that wait for the pace. The newest payments go first. Otherwise a gateway
// that is over its share would make each wait until its last second, and pay no more for that.
func (d *deadline) urgency(o *outgoing) int64 {
	if d.MS == 0 {
		return 0
	} else if _, passes := d.lastChance(o); !passes {
		return math.MaxInt64
	}
	created, _ := api.IDTime(o.ID)
	return created.UnixMilli()
}

// deadlines keeps what a gateway has heard of its deadline, and gathers its calls' questions.
type deadlines struct {
	known atomic.Pointer[deadline]
	// heardIn is the epoch of the last CheckIn that was answered.
	heardIn atomic.Uint64

	mu      sync.Mutex
	waiting []*question
	asking  int
	askedAt time.Time
	timer   *time.Timer // is set while the next check-in has a time
}

// question has its fates or its error once answered is closed.
type question struct {
	ctx      context.Context
	ids      []api.ID
	epoch    uint64
	fates    []api.Fate
	err      error
	answered chan struct{}
}

func (d *deadlines) hear(told api.Deadline) {
	d.mu.Lock()
	defer d.mu.Unlock()
	next, last := &deadline{Deadline: told, heardAt: time.Now()}, d.known.Load()
	if last != nil && last.MS == told.MS && (told.MS == 0 || told.OverdueBefore.Sub(last.OverdueBefore.Add(next.heardAt.Sub(last.heardAt))).Abs() < clockJump) {
		next.outdated, next.outdate = last.outdated, last.outdate
	} else {
		next.outdated, next.outdate = context.WithCancel(context.Background()) //nolint:gosec // the next change calls it
		if last != nil {
			defer last.outdate()
		}
	}
	d.known.Store(next)
}

// Deadline is the gateway's, as last heard, or zero. It is heard with each check-in, and after any api.Late.
func (g *Gateway) Deadline() time.Duration {
	return time.Duration(g.deadlines.known.Load().MS) * time.Millisecond
}

// Expire ends the chances of those payments that are past the gateway's deadline, and returns the fate of each ID. It takes
// none of the gateway's share. Write and WriteOrdered call it by themselves, so it is for TryWrite, and for IDs whose payloads are gone.
// Like a lookup, it does not wait for an outage to end, and fails with an *EpochError after a recovery.
func (g *Gateway) Expire(ctx context.Context, ids ...api.ID) ([]api.Fate, error) {
	return g.expire(ctx, g.client.Epoch(), ids)
}

// Exempt is Expire for up to api.MaxExpire payments that were answered before a growth, and that the log may lack. They keep
// their chances however overdue they are, unless those have ended. Call it before sending any of them again.
func (g *Gateway) Exempt(ctx context.Context, ids ...api.ID) ([]api.Fate, error) {
	return g.fates(ctx, g.client.Epoch(), api.CheckIn{Gateway: g.key.Gateway, Expire: ids, Exempt: true})
}

func (g *Gateway) expire(ctx context.Context, epoch uint64, ids []api.ID) (fates []api.Fate, err error) {
	if slices.Contains(ids, api.ID{}) { // it would fail other callers' questions too
		return nil, api.FieldErrorf(api.Malformed, "expire", "an ID is all zeros")
	}
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	var questions []*question
	for some := range slices.Chunk(slices.Clone(ids), api.MaxExpire) {
		questions = append(questions, &question{ctx: ctx, ids: some, epoch: epoch, answered: make(chan struct{})})
	}
	g.askSoon(func(d *deadlines) { d.waiting = append(d.waiting, questions...) })
	for _, q := range questions {
		select {
		case <-q.answered:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if q.err != nil {
			return nil, q.err
		}
		fates = append(fates, q.fates...)
	}
	return fates, nil
}

// askSoon makes a change, and then begins the check-ins that are due.
func (g *Gateway) askSoon(change func(*deadlines)) {
	d := &g.deadlines
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d)
	for d.asking < asksAtOnce {
		count, ids := 0, 0
		for ; count < len(d.waiting) && ids+len(d.waiting[count].ids) <= api.MaxExpire && d.waiting[count].epoch == d.waiting[0].epoch; count++ {
			ids += len(d.waiting[count].ids)
		}
		if count == 0 {
			return
		} else if wait := pace.AskEvery - time.Since(d.askedAt); wait > 0 && count == len(d.waiting) && ids < api.MaxExpire {
			if d.timer == nil {
				d.timer = time.AfterFunc(wait, func() { g.askSoon(func(d *deadlines) { d.timer = nil }) })
			}
			return
		}
		together := slices.DeleteFunc(slices.Clone(d.waiting[:count]), func(q *question) bool { return q.ctx.Err() != nil })
		if d.waiting = slices.Delete(d.waiting, 0, count); len(together) > 0 {
			d.asking, d.askedAt = d.asking+1, time.Now()
			go g.ask(together)
		}
	}
}

// ask puts some questions in one check-in. No one caller's context may end that.
func (g *Gateway) ask(questions []*question) {
	var ids []api.ID
	for _, q := range questions {
		ids = append(ids, q.ids...)
	}
	fates, err := g.fates(context.Background(), questions[0].epoch, api.CheckIn{Gateway: g.key.Gateway, Expire: ids, ExpireIn: questions[0].epoch})
	for _, q := range questions {
		if q.err = err; err == nil {
			q.fates, fates = fates[:len(q.ids)], fates[len(q.ids):]
		}
		close(q.answered)
	}
	g.askSoon(func(d *deadlines) { d.asking-- })
}

func (g *Gateway) fates(ctx context.Context, call uint64, request api.CheckIn) ([]api.Fate, error) {
	fates, _, err := read(ctx, g.client, call, func(ctx context.Context, t Transport) ([]api.Fate, uint64, error) {
		result, epoch, err := t.CheckIn(ctx, g.signCheckIn(request))
		if err != nil {
			return nil, epoch, err
		} else if len(result.Fates) != len(request.Expire) || result.FatesIn != cmp.Or(epoch, call) {
			return nil, epoch, fmt.Errorf("the answer has %d fates in epoch %d for %d IDs in epoch %d", len(result.Fates), result.FatesIn, len(request.Expire), call)
		}
		g.deadlines.hear(result.Deadline)
		return result.Fates, result.FatesIn, nil
	})
	return fates, err
}

// learnFates asks about entries that are too late to send, and settles them or lets them go again. Its error ends the call.
func (g *Gateway) learnFates(ctx context.Context, epoch uint64, group []outgoing) error {
	ids := make([]api.ID, len(group))
	for i := range group {
		ids[i] = group[i].ID
	}
	fates, err := g.expire(ctx, epoch, ids)
	if ctx.Err() != nil || errors.As(err, new(*EpochError)) {
		return cmp.Or(context.Cause(ctx), err)
	}
	again := time.Now().Add(askAgainAfter)
	for i := range group {
		switch o := &group[i]; {
		case err == nil:
			o.takeFate(fates[i], epoch, again)
		case permanent(err): // such as a retired key
			o.take(outcomeOf(err), epoch)
		default: // the deadline may have changed too, which a validator must tell
			o.due = again
		}
	}
	return nil
}

func (o *outgoing) takeFate(fate api.Fate, epoch uint64, again time.Time) {
	switch o.late = false; {
	case fate == api.FateExpired:
		o.take(api.Result{Outcome: api.Invalid, Reason: api.Expired, Message: "its deadline has passed; it has not committed, and never will"}, epoch)
	case fate == api.FateExempt && o.NeverLate:
		o.take(api.Result{Outcome: api.Invalid, Reason: api.Late, Message: "its deadline has passed, and since a restore only a void can give it up"}, epoch)
	case fate == api.FateTooOld && o.insists: // the leader still knows it to be new, and so calls it late
		o.take(api.Result{Outcome: api.Invalid, Reason: api.TooOld, Message: "the log may have forgotten this ID; if it has not committed, it never will"}, epoch)
	case fate == api.FateHeld, fate == api.FateTooOld, fate == api.FateExempt: // the write itself gets the whole answer
		if o.insists { // its validator has yet to learn what this one knows
			o.due = again
		}
		o.insists = true
	default:
		o.due = again
	}
}

// askAt is when an entry that is too late to send should be asked about.
func (d *deadline) askAt(o *outgoing) time.Time {
	at, passes := d.passesAt(o.Entry)
	if at = at.Add(pace.OverdueBy); !passes || o.late || at.Before(o.due) {
		return o.due
	}
	return at
}
