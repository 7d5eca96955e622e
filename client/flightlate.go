package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/base/pause"
)

// sweepEvery spaces a call's searches for the entries that are too late to send.
const sweepEvery = 50 * time.Millisecond

// sweep sets aside the entries that are too late to send, and asks about those whose deadlines have passed.
// It returns the rest of the fresh ones. A gateway with no deadline has nothing to do here.
func (f *flight) sweep(ctx context.Context, fresh []outgoing) []outgoing {
	d := f.gateway.deadlines.known.Load()
	if d.MS == 0 && len(f.overdue) == 0 {
		return fresh
	}
	now := time.Now()
	if now.Before(f.sweepAt) && d.outdated == f.sweptBy {
		return fresh
	}
	f.sweepAt, f.sweptBy = now.Add(sweepEvery), d.outdated
	next := now.Add(time.Hour)
	setAside := func(o outgoing) bool {
		if d.tooLate(&o, now) {
			f.overdue = append(f.overdue, o)
			return true
		} else if last, passes := d.lastChance(&o); passes && last.Before(next) {
			next = last
		}
		return false
	}
	var due []outgoing
	fresh, f.again, f.aside = slices.DeleteFunc(fresh, setAside), slices.DeleteFunc(f.again, setAside), slices.DeleteFunc(f.aside, setAside)
	f.overdue = slices.DeleteFunc(f.overdue, func(o outgoing) bool {
		switch at := d.askAt(&o); {
		case !d.tooLate(&o, now): // the deadline has changed
			f.again, next = append(f.again, o), now
		case !now.Before(at):
			due = append(due, o)
		default:
			next = slices.MinFunc([]time.Time{next, at}, time.Time.Compare)
			return false
		}
		return true
	})
	if len(due) > 0 {
		f.requests++
		go func() { f.landed <- landing{group: due, asked: true, err: f.gateway.learnFates(ctx, f.epoch, due)} }()
	}
	if f.requests > 0 { // whatever lands may be due at once
		next = now
	}
	f.wakeAt = slices.MaxFunc([]time.Time{next, f.sweepAt}, time.Time.Compare)
	return fresh
}

// awaitTurn waits for the pace. It returns no writes and no error if the call has to sweep first.
func (f *flight) awaitTurn(ctx context.Context, waiting []outgoing) (pace.Permit, error) {
	throttle, d := f.gateway.throttle, f.gateway.deadlines.known.Load()
	if ctx.Err() == nil {
		if p := throttle.try(waiting, pace.AnyOrder); p.Writes > 0 {
			return p, nil
		}
	}
	brief, stop := f.untilSweep(ctx, d)
	defer stop()
	p, _ := throttle.wait(brief, waiting, pace.AnyOrder, d.urgency(&waiting[0]))
	return p, context.Cause(ctx)
}

func (f *flight) untilSweep(ctx context.Context, d *deadline) (context.Context, func()) {
	var cancel context.CancelFunc
	if d.MS == 0 && len(f.overdue) == 0 {
		ctx, cancel = context.WithCancel(ctx)
	} else if d.outdated == f.sweptBy {
		ctx, cancel = context.WithDeadline(ctx, f.wakeAt)
	} else {
		ctx, cancel = context.WithTimeout(ctx, 0)
	}
	forget := context.AfterFunc(d.outdated, cancel)
	return ctx, func() { forget(); cancel() }
}

// settleLate is for an ordered call, which can send nothing while its first entries are too late. It returns once that is no longer so.
func (c *orderedCall) settleLate(ctx context.Context) error {
	for rest := c.first.rest(); ; {
		d, now := c.gateway.deadlines.known.Load(), time.Now()
		if !d.tooLate(&rest[0], now) || rest[0].invalid() {
			return nil
		}
		at := d.askAt(&rest[0])
		if wait := at.Sub(now); wait > 0 {
			pause.For(ctx, wait)
			now = at
		}
		count := 1
		for count < len(rest) && !rest[count].settled() && d.tooLate(&rest[count], now) && !d.askAt(&rest[count]).After(now) {
			count++
		}
		if err := cmp.Or(context.Cause(ctx), c.gateway.learnFates(ctx, c.epoch, rest[:count])); err != nil {
			return err
		}
	}
}

// awaitTurn returns no writes if sending ends, or the first becomes too late to send.
func (l *launcher) awaitTurn(sending context.Context, waiting []outgoing) pace.Permit {
	d := l.gateway.deadlines.known.Load()
	if last, passes := d.lastChance(&waiting[0]); passes {
		var cancel context.CancelFunc
		sending, cancel = context.WithDeadline(sending, last)
		defer cancel()
	}
	p, _ := l.gateway.throttle.wait(sending, waiting, pace.InOrder, d.urgency(&waiting[0]))
	return p
}
