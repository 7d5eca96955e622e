package whole

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	mailerName = "mailer"
	// mostOverlap is how long a worker may go on beside its successor. The answer to its last save may take a client's timeout to come.
	mostOverlap = client.DefaultTimeout + 2*time.Second
)

// mailer is a consumer of one shard whose cursor only the cluster keeps. Records may come again, but none is skipped.
type mailer struct {
	*world
	hosts []*host

	mu sync.Mutex
	// done has the records from the first on, each with its cursor.
	done  []api.Record
	epoch uint64
	// newest is the latest lease under which a page has come, first at leasedAt.
	newest   api.Lease
	leasedAt time.Duration
}

// plainWorkers stop in the middle of a page when they are told to, and need an operator after a restore.
func plainWorkers(w *world) feature {
	m := &mailer{world: w}
	w.command(api.Command{AddConsumer: &api.AddConsumer{Name: mailerName, Shards: 1}})
	for _, name := range []string{"mailer-1", "mailer-2"} {
		d := w.dice(name)
		h := w.newHost(name, func(p *process) { m.run(p, d.fork()) })
		m.hosts = append(m.hosts, h)
		h.bringUp()
	}
	go func() {
		for d := w.dice("mailer's operator"); ; time.Sleep(2 * time.Second) {
			m.resumeIfStopped(d)
		}
	}()
	return feature{unmet: m.unmet}
}

func (m *mailer) run(p *process, d *dice) {
	weir := m.cluster.open(p, d)
	defer weir.Close()
	m.mu.Lock()
	worker := client.Worker{Consumer: mailerName, Name: p.host.name, Epoch: m.epoch}
	m.mu.Unlock()
	perRecord := pick(d, 0, 20*time.Millisecond, 500*time.Millisecond)
	worker.Apply = func(ctx context.Context, lease api.Lease, page api.Page) error {
		m.ledger.noteRecords(p.host.name, page)
		for _, r := range page.Records {
			if m.busy.Err() == nil && perRecord > 0 {
				pause.For(p.life, perRecord)
			}
			if ctx.Err() != nil || !p.alive() {
				m.reach("a page that was left")
				return nil //nolint:nilerr // as a careless program does
			}
			r.Cursor = page.Cursor.At(r.Position)
			m.apply(p, lease, r)
		}
		return nil
	}
	for {
		if err := weir.Consume(p.ctx, worker); !pause.For(p.ctx, time.Second) {
			return
		} else if !client.HasReason(err, api.ConsumerStopped) && !errors.As(err, new(*client.EpochError)) {
			m.failf("%s has given up: %v", p.host, err)
		}
	}
}

func (m *mailer) apply(p *process, lease api.Lease, r api.Record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case lease.Epoch != m.newest.Epoch || lease.Fence > m.newest.Fence:
		m.newest, m.leasedAt = lease, m.now()
	case lease.Fence < m.newest.Fence && m.now()-m.leasedAt > mostOverlap:
		m.failf("%s still works, though its successor began at %.3f s", p.host, m.leasedAt.Seconds())
	}
	switch next := uint64(len(m.done)) + 1; {
	case r.Position > next:
		m.failf("%s has skipped from %d to %d", p.host, next, r.Position)
	case r.Position == next:
		m.done = append(m.done, r)
	case r.ID != m.done[r.Position-1].ID:
		m.failf("%s was given another record at %d, and was not told to undo the first", p.host, r.Position)
	}
}

// resumeIfStopped follows the manual: it ends the workers, undoes what the log has lost, and names the highest record that is left.
func (m *mailer) resumeIfStopped(d *dice) {
	ctx, operator := context.Background(), m.cluster.operator
	if list, err := operator.Consumers(ctx, mailerName); err != nil || len(list) == 0 || list[0].States[api.ShardStopped] == 0 {
		return
	}
	for _, h := range m.hosts {
		h.takeDown(d, killed)
		defer h.bringUp()
	}
	m.insist("resuming the mailer", func(ctx context.Context) error {
		view, err := operator.Confirm(ctx)
		if err != nil {
			return err
		}
		resume := api.ResumeConsumer{Name: mailerName, Shard: new(uint32(0))}
		m.mu.Lock()
		m.epoch, m.done = view.Epoch, slices.DeleteFunc(m.done, func(r api.Record) bool { return !view.Keeps(r.Cursor) })
		if len(m.done) == 0 {
			resume.From = 1
		} else {
			resume.Cursor = m.done[len(m.done)-1].Cursor
		}
		m.mu.Unlock()
		result, err := operator.Admin(ctx, api.Command{ResumeConsumer: &resume})
		m.tell("the mailer is resumed at %+v: %s %v", resume.Cursor, result.Message, err)
		m.reach("a resumed consumer")
		if client.HasReason(err, api.Rejected) { // as a repeat may be; the next look tells
			return nil
		}
		return err
	})
}

func (m *mailer) unmet(log *finalLog) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, r := range log.records {
		if i >= len(m.done) || m.done[i].ID != r.ID {
			return fmt.Sprintf("the mailer lacks the record at %d, and has done %d", r.Position, len(m.done))
		}
	}
	return ""
}
