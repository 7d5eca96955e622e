package whole

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// readers follow the log with cursors of their own, and ask after writes that have been acknowledged.
func readers(w *world) feature {
	d := w.dice("readers")
	filters := []api.Filter{{}, {Gateway: pick(d, w.cluster.gateways()...)}}
	followers := []*books{{name: "the follower"}, {name: "the follower of " + filters[1].Gateway}}
	w.newHost("follower", func(p *process) {
		c := w.cluster.open(p, d)
		defer c.Close()
		inParallel(len(filters), func(i int) { w.follow(p, c, filters[i], followers[i]) })
	}).bringUp()
	w.newHost("enquirer", w.enquire).bringUp()
	return feature{unmet: func(log *finalLog) string {
		for i, b := range followers {
			if why := b.differ(log.pick(func(r api.Record) bool { return filters[i].Gateway == "" || filters[i].Gateway == r.Gateway })); why != "" {
				return why
			}
		}
		return ""
	}, judge: func(log *finalLog) {
		w.checkEndOfTail(log, pick(d, filters...))
		w.checkRange(log, d)
		if _, err := w.cluster.operator.Read(context.Background(), client.Query{From: 2}); err == nil && log.Epoch != api.FirstEpoch {
			w.failf("a position with no epoch was read in epoch %d", log.Epoch)
		}
	}}
}

// checkEndOfTail replays the log as far as its pages say that it goes.
func (w *world) checkEndOfTail(log *finalLog, filter api.Filter) {
	ctx, cancel := context.WithTimeout(context.Background(), settleTime)
	defer cancel()
	w.cluster.awaitWhole()
	for page, err := range w.cluster.operator.Follow(ctx, client.Query{From: 1, Epoch: log.Epoch, Filter: filter}) {
		if err != nil || page.Next > page.Last && page.Last < uint64(len(log.records)) {
			w.failf("a tail of %d records has ended before %d: %v", len(log.records), page.Next, err)
		} else if page.Next > page.Last {
			return
		}
	}
}

// checkRange reads the records between the times of two.
func (w *world) checkRange(log *finalLog, d *dice) {
	dated := log.pick(func(r api.Record) bool { return !r.Time.IsZero() })
	if len(dated) == 0 {
		return
	}
	since := pick(d, dated...).Time.Time
	query := client.Query{Filter: api.Filter{Since: since, Until: since.Add(d.between(time.Millisecond, 10*time.Second).Truncate(time.Millisecond)), CountUndated: true}}
	got := &books{name: fmt.Sprintf("the range from %v to %v", since, query.Filter.Until)}
	for page := (api.Page{}); page.Next <= page.Last; query.Cursor = page.Cursor {
		w.insist("reading "+got.name, func(ctx context.Context) (err error) {
			page, err = w.cluster.operator.Read(ctx, query)
			w.checkServed(got.name, err)
			return err
		})
		got.records = append(got.records, page.Records...)
	}
	w.readOn(log)
	if why := got.differ(log.pick(func(r api.Record) bool { return !r.Time.Before(since) && r.Time.Before(query.Filter.Until) })); why != "" {
		w.failf("%s", why)
	}
}

func inParallel(count int, do func(i int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

func (w *world) follow(p *process, c *client.Client, filter api.Filter, b *books) {
	for p.ctx.Err() == nil {
		seen := b.stored()
		query := client.Query{Cursor: seen, Filter: filter}
		if seen.IsZero() {
			query.From = 1 // and not the oldest that is untrimmed
		}
		for page, err := range c.Follow(p.ctx, query) {
			if lost, ok := errors.AsType[*client.EpochError](err); ok {
				w.reach("a reader's undoing")
				page = api.Page{Cursor: lost.Resume}
			} else if p.ctx.Err() != nil {
				return
			} else if err != nil {
				w.failf("%s was given up: %v", b.name, err)
			}
			w.ledger.noteRecords(b.name, page)
			if !b.change(p, seen, page.Cursor, page.Records) {
				return
			}
			seen = page.Cursor
		}
	}
}

// enquire asks one validator at a time, so that one which is cut off cannot hide behind the others.
func (w *world) enquire(p *process) {
	d := w.dice("enquirer")
	var clients []*client.Client
	for _, h := range w.cluster.machines {
		c := w.cluster.connect(p.Process, w.cluster.config([]*host{h}))
		defer c.Close()
		clients = append(clients, c)
	}
	inParallel(len(clients), func(i int) {
		for d := d.fork(); pause.For(p.ctx, d.between(0, time.Second)) && w.busy.Err() == nil; {
			if told, ok := w.ledger.anyClaim(d); ok {
				ctx, cancel := context.WithTimeout(p.ctx, 3*time.Second)
				pick(d, w.lookUp, w.readBack)(ctx, w.cluster.machines[i], clients[i], told)
				cancel()
			}
		}
	})
}

// stillStands reports whether no restore can have undone an answer yet.
func (w *world) stillStands(told claim) bool {
	_, restored := w.ledger.restoreAfter(0)
	return !restored || told.epoch == w.cluster.settledEpoch.Load()
}

func (w *world) lookUp(ctx context.Context, at *host, c *client.Client, told claim) {
	found, err := c.Lookup(ctx, told.gateway, told.id)
	switch {
	case err == nil && found.Trimmed:
		w.failf("%s, and %s has no payload for that, which the archive holds", told, at)
	case err == nil:
		w.ledger.note(claimOf("a lookup at "+at.name, found.Epoch, found))
	case (client.HasReason(err, api.NotFound) || client.HasReason(err, api.UnknownGateway)) && w.stillStands(told):
		w.failf("%s, but %s then said: %v", told, at, err)
	}
}

func (w *world) readBack(ctx context.Context, at *host, c *client.Client, told claim) {
	page, err := c.Read(ctx, client.Query{From: told.position, Epoch: told.epoch, Limit: 3})
	if w.checkServed("a reader at "+at.name, err); err != nil {
		return
	}
	w.ledger.noteRecords("a reader at "+at.name, page)
	if page.Epoch == told.epoch && (page.Last < told.position || len(page.Records) == 0 || page.Records[0].Position != told.position) {
		w.failf("%s, but a read from there at %s then gave %+v", told, at, page)
	}
}
