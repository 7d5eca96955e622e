package whole

import (
	"context"
	"fmt"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// consumer has the books of each shard, whose workers apply each record exactly once.
type consumer struct {
	api.AddConsumer
	shards []*books
}

// workers run one consumer from the start, and may add another later. Each shard has a standby.
func workers(w *world) feature {
	all := []*consumer{w.addConsumer("settlement", 0)}
	late := act{"a late consumer", func(d *dice) {
		if len(all) == 1 {
			from := uint64(d.upTo(pick(d, 1, int(w.cluster.confirm().Last)+1)))
			w.hold(d)
			all = append(all, w.addConsumer("audit", from))
		}
	}}
	return feature{chores: []act{late}, unmet: func(log *finalLog) string {
		gateways := w.cluster.gateways()
		for _, c := range all {
			for i, b := range c.shards {
				if why := b.differ(log.pick(func(r api.Record) bool {
					return r.Position >= c.From && slices.Index(gateways, r.Gateway)%len(c.shards) == i
				})); why != "" {
					return why
				}
			}
		}
		return ""
	}}
}

func (w *world) addConsumer(name string, from uint64) *consumer {
	d := w.dice(name)
	c := &consumer{AddConsumer: api.AddConsumer{Name: name, Shards: pick[uint32](d, 1, 2, 3), From: from, HoldRetention: d.chance(0.3)}}
	w.commandUntil(api.Command{AddConsumer: &c.AddConsumer}, func(status api.Status) bool {
		return slices.ContainsFunc(status.Consumers, func(listed api.ConsumerStatus) bool { return listed.Name == name })
	})
	for i := range c.Shards {
		c.shards = append(c.shards, &books{name: fmt.Sprintf("shard %d of %s", i, name)})
	}
	for _, worker := range []string{name + "-1", name + "-2"} {
		d := w.dice(worker)
		w.newHost(worker, func(p *process) {
			weir := w.cluster.open(p, d)
			defer weir.Close()
			inParallel(len(c.shards), func(i int) { w.work(p, d.fork(), weir, c, uint32(i)) })
		}).bringUp()
	}
	return c
}

func (w *world) work(p *process, d *dice, weir *client.Client, c *consumer, shard uint32) {
	b := c.shards[shard]
	var seen api.Cursor
	commit := func(next api.Cursor, records []api.Record) error {
		if !b.change(p, seen, next, records) {
			return client.ErrFenced
		}
		seen = next
		return nil
	}
	err := weir.Consume(p.ctx, client.Worker{
		Consumer: c.Name, Shard: shard, Name: p.host.name,
		Cursor: func(context.Context) (api.Cursor, error) {
			seen = b.stored()
			return seen, nil
		},
		Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
			w.ledger.noteRecords(p.host.name, page)
			if w.busy.Err() == nil && d.chance(0.02) { // a transaction that outlasts its lease
				pause.For(p.life, d.between(0, 2*api.LeaseTime))
			}
			return commit(page.Cursor, page.Records)
		},
		Undo: func(_ context.Context, kept api.Cursor) error {
			w.reach("a worker's undoing")
			return commit(kept, nil)
		},
	})
	if p.ctx.Err() == nil {
		w.failf("%s has given up shard %d: %v", p.host, shard, err)
	}
}
