package whole

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

// replica is an outbox on a host of its own.
type replica struct {
	*host
	box atomic.Pointer[outbox.Outbox]
	// locked is full while a process has the folder. A dead one must first have closed it.
	locked chan struct{}
}

// shop is a gateway that pays through its outboxes.
type shop struct {
	*world
	key client.Key
	// With a short keep, only the archive holds payloads back for a restore.
	checkEvery, keep time.Duration
	replicas         []*replica
	callers          atomic.Int64

	mu        sync.Mutex
	transfers []*transfer
	// last is the latest that a sole outbox has accepted.
	last *transfer
}

// outboxes runs one shop with a single outbox, one with two, and one with two and a deadline.
func outboxes(w *world) feature {
	var shops []*shop
	for i, name := range []string{"shop", "chain", "bank-instant"} {
		d := w.dice(name)
		s := &shop{world: w, key: w.cluster.register(name), checkEvery: pick(d, 2*time.Second, outbox.DefaultCheckEvery, outbox.DefaultCheckEvery)}
		if s.keep = pick(d, time.Second, outbox.DefaultKeep); timed(name) { // a pruned expiry gets no void after a restore
			s.keep = outbox.DefaultKeep
		}
		for n := range min(i+1, 2) {
			r := &replica{locked: make(chan struct{}, 1)}
			r.host = w.newHost(fmt.Sprintf("%s-%d", name, n+1), func(p *process) { s.run(r, p, d) })
			s.replicas = append(s.replicas, r)
			r.bringUp()
		}
		shops = append(shops, s)
		s.callers.Add(1)
		go s.sell(w.dice(name + "'s sales"))
	}
	return feature{
		faults: []act{{"a prune", func(d *dice) { pick(d, shops...).prune(d) }}},
		unfinished: func() string {
			view, err := w.cluster.operator.Confirm(context.Background())
			if err != nil {
				return fmt.Sprint("the log's end is not confirmed: ", err)
			}
			for _, s := range shops {
				if why := s.unfinished(view.Epoch); why != "" {
					return why
				}
			}
			return ""
		},
		unmet: func(log *finalLog) string {
			return cmp.Or(shops[0].unmet(log), shops[1].unmet(log), shops[2].unmet(log), shops[0].misreported(), shops[1].misreported(), shops[2].misreported())
		},
		judge: func(log *finalLog) {
			for _, s := range shops {
				s.judge(log)
			}
		},
	}
}

func (s *shop) run(r *replica, p *process, d *dice) {
	select {
	case r.locked <- struct{}{}:
		defer func() { <-r.locked }()
	case <-p.ctx.Done():
		return
	}
	box, err := outbox.Open(outbox.Config{
		Dir: filepath.Join(s.dir, r.name), Init: true, Cluster: s.cluster.configOf(p, d, ""), Key: s.cluster.newestKey(s.key.Gateway), CheckEvery: s.checkEvery, Keep: s.keep, Log: s.logger(p),
	}.Simulated(p.folder(".journal")))
	if err != nil {
		if p.alive() {
			s.failf("%s does not open: %v", r, err)
		}
		return
	}
	r.box.Store(box)
	select {
	case <-p.ctx.Done():
	case <-box.Done():
	}
	r.box.Store(nil)
	stoppedItself := p.ctx.Err() == nil
	if err := box.Close(); stoppedItself {
		s.failf("%s has stopped by itself: %v", r, err)
	}
}

func (s *shop) prune(d *dice) {
	r := pick(d, s.replicas...)
	if box := r.box.Load(); box != nil {
		pruned, err := box.Prune(s.busy, outbox.Pruning{Before: time.Now()})
		if s.tell("%s has pruned %d references: %v", r, pruned, err); pruned > 0 {
			s.reach("a pruned reference")
		}
	}
}

func (s *shop) unfinished(epoch uint64) string {
	for _, r := range s.replicas {
		box := r.box.Load()
		if box == nil {
			return r.name + " is not open"
		}
		if status := box.Status(); status.Waiting+status.Cancelling > 0 || status.Epoch != epoch && status.Epoch != 0 {
			return fmt.Sprintf("%s has not emptied in epoch %d: %+v", r, epoch, status)
		}
	}
	if callers := s.callers.Load(); callers > 0 {
		return fmt.Sprintf("%d callers of %s have no final answer", callers, s.key.Gateway)
	}
	return ""
}

// misreported names a validator whose status does not say what still waits at the outboxes, which is what they cannot send.
func (s *shop) misreported() string {
	var waiting int64
	for _, r := range s.replicas {
		status := r.box.Load().Status()
		waiting += status.Lost + status.TooOld
	}
	for _, h := range s.cluster.members() {
		if report, err := s.cluster.only[h].Outbox(context.Background(), s.key.Gateway); err != nil || report.Waiting != waiting {
			return fmt.Sprintf("%d transfers wait at %s, but %s says %+v %v", waiting, s.key.Gateway, h, report, err)
		}
	}
	return ""
}

// reported tells whether any of the outboxes' notices names a transfer.
func (s *shop) reported(t *transfer) bool {
	return slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.noticeNames(t.Reference) })
}
