package whole

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// owner follows a gateway's records with only its key.
type owner struct {
	books
	gateway string
	// lastUnder has the last record that each version of the key was given. The books' lock guards it.
	lastUnder map[uint32]api.Record
}

// owners are gateways that follow their own records, and in the end read a statement.
func owners(w *world) feature {
	d := w.dice("owners")
	var all []*owner
	for _, gateway := range shuffled(d, w.cluster.gateways())[:2] {
		all = append(all, &owner{books: books{name: gateway + " as its own reader"}, gateway: gateway, lastUnder: map[uint32]api.Record{}})
	}
	w.newHost("owner", func(p *process) {
		c := w.cluster.connect(p.Process, w.cluster.configOf(p, d, ""))
		defer c.Close()
		inParallel(len(all), func(i int) { w.followOwn(p, c, all[i]) })
	}).bringUp()
	return feature{unmet: func(log *finalLog) string {
		for _, o := range all {
			if why := o.differ(log.pick(func(r api.Record) bool { return r.Gateway == o.gateway })); why != "" {
				return why
			}
		}
		return ""
	}, judge: func(log *finalLog) {
		for _, o := range all {
			w.checkShutOut(log, o)
		}
		for _, gateway := range shuffled(d, w.cluster.gateways())[:2] {
			w.checkStatement(log, d, gateway)
		}
	}}
}

func (w *world) followOwn(p *process, c *client.Client, o *owner) {
	for ; p.ctx.Err() == nil; pause.For(p.ctx, 100*time.Millisecond) {
		key, seen := w.cluster.newestKey(o.gateway), o.stored()
		gateway, err := c.Gateway(key)
		w.must(err)
		for page, err := range gateway.Follow(p.ctx, client.Query{Cursor: seen}) {
			if lost, ok := errors.AsType[*client.EpochError](err); ok {
				page = api.Page{Cursor: lost.Resume}
			} else if p.ctx.Err() != nil || w.keyMayFail(err) {
				break
			} else if err != nil {
				w.failf("%s was given up: %v", o.name, err)
			}
			w.ledger.noteRecords(o.name, page)
			for _, r := range page.Records {
				if r.Gateway != o.gateway {
					w.failf("%s got the record at %d, which is %s's", o.name, r.Position, r.Gateway)
				}
				o.mu.Lock()
				o.lastUnder[key.Version] = r
				o.mu.Unlock()
			}
			if !o.change(p, seen, page.Cursor, page.Records) {
				return
			}
			seen = page.Cursor
		}
	}
}

// keyMayFail allows for a rotation, and for a restore that has undone a key until the operator gives it again.
func (w *world) keyMayFail(err error) bool {
	if client.HasReason(err, api.RetiredKey) {
		w.reach("an owner's tail that a retirement ended")
		return true
	}
	return w.everRestored() && (client.HasReason(err, api.UnknownGateway) || client.HasReason(err, api.UnknownKey) || client.HasReason(err, api.BadSignature))
}

// checkShutOut holds each key to the records from before its retirement.
func (w *world) checkShutOut(log *finalLog, o *owner) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, retired := range w.cluster.retirements {
		for version, r := range o.lastUnder {
			if retired.key.Gateway == o.gateway && version < retired.key.Version && r.Position > retired.after && r.Epoch == retired.epoch {
				w.failf("key %d of %s read position %d of %d, though it was retired by position %d", version, o.gateway, r.Position, len(log.records), retired.after)
			}
		}
	}
}

// checkStatement pages a gateway's records, in a range of times or not, and verifies one.
func (w *world) checkStatement(log *finalLog, d *dice, name string) {
	key := w.cluster.newestKey(name)
	gateway, err := w.cluster.operator.Gateway(key)
	w.must(err)
	query := client.Query{Limit: pick(d, 0, 0, 50)}
	if dated := log.pick(func(r api.Record) bool { return !r.Time.IsZero() }); len(dated) > 0 {
		since := pick(d, dated...).Time.Time
		until := since.Add(d.between(time.Millisecond, 30*time.Second).Truncate(time.Millisecond))
		query.Filter = pick(d, api.Filter{}, api.Filter{Since: since, Until: until, CountUndated: true}, api.Filter{CreatedSince: since, CreatedUntil: until, CountUndated: true})
	}
	got := &books{name: fmt.Sprintf("%s's statement under %+v", name, query.Filter)}
	for page := (api.Page{}); page.Next <= page.Last; query.Cursor = page.Cursor {
		w.insist("reading "+got.name, func(ctx context.Context) (err error) {
			page, err = gateway.Read(ctx, query)
			w.checkServed(got.name, err)
			return err
		})
		got.records = append(got.records, page.Records...)
	}
	w.readOn(log)
	if why := got.differ(log.pick(func(r api.Record) bool {
		picked, _ := query.Filter.TestTimes(r.Time, r.ID)
		return picked && r.Gateway == name
	})); why != "" {
		w.failf("%s", why)
	}
	if len(got.records) > 0 {
		r := pick(d, got.records...)
		w.insist("verifying a record of "+got.name, func(ctx context.Context) error {
			err := gateway.Verify(ctx, r, w.cluster.keysOf(name)[max(r.KeyVersion, 1)-1].PublicKey())
			if errors.Is(err, client.ErrForged) && !w.everRestored() {
				w.failf("%s: %v", got.name, err)
			} else if errors.Is(err, client.ErrForged) { // the keys may have been numbered anew
				return nil
			}
			return err
		})
	}
}

func (w *world) everRestored() bool {
	_, restored := w.ledger.restoreAfter(0)
	return restored
}
