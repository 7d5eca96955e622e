package whole

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
)

// transfer is one sale of a shop. Only its caller changes it.
type transfer struct {
	outbox.Item
	write
	// follows was accepted before it, by the shop's only outbox.
	follows *transfer
	// One that is aged comes at about the outboxes' limit, so that one may take it and another turn it down.
	aged, cancelled bool
	// end is the caller's final answer, which came at endedAt.
	end     outbox.Transfer
	endedAt time.Duration
}

func (s *shop) sell(d *dice) {
	defer s.callers.Add(-1)
	closing := pick(d, s.length, s.length, d.between(0, s.length)) // an idle outbox has only its checks to go by
	for count := s.sales(d); count > 0 && s.now() < closing; count = s.sales(d) {
		var batch []*transfer
		s.mu.Lock()
		for range count {
			created, aged := time.Now(), count < 3 && d.chance(0.2)
			if aged {
				created = created.Add(d.between(-time.Second, 5*time.Second) - outbox.DefaultMaxAge)
			}
			name := outbox.Name{Reference: fmt.Sprint("sale-", len(s.transfers)), Created: created.Truncate(time.Millisecond)}
			id, err := client.DeriveID(name.Reference, name.Created)
			s.must(err)
			t := &transfer{Item: outbox.Item{Name: name, Payload: []byte(payloadOf(d, name.Reference))}, write: write{s.key.Gateway, id}, aged: aged}
			if s.mayGetOld(t) || timed(t.gateway) {
				s.ledger.send(t.write, void)
			}
			s.ledger.send(t.write, string(t.Payload))
			t.Legs = s.drawLegs(d, t.write)
			batch, s.transfers = append(batch, t), append(s.transfers, t)
		}
		s.mu.Unlock()
		s.callers.Add(1)
		go s.call(d.fork(), batch)
	}
}

// call does what the manual asks of a caller: it repeats each request, at any replica, until it has a final answer.
func (s *shop) call(d *dice, batch []*transfer) {
	defer s.callers.Add(-1)
	for rest, retried := batch, false; len(rest) > 0; {
		s.atAnyReplica(d, func(_ *replica, box *outbox.Outbox) bool {
			var items []outbox.Item
			for _, t := range rest {
				items = append(items, t.Item)
			}
			s.mu.Lock()
			last := s.last
			s.mu.Unlock()
			taken, err := box.PutAll(items)
			if retried { // an attempt that failed may have stored some of them
				last = nil
			}
			retried = true
			for i := range taken {
				if len(s.replicas) == 1 {
					rest[i].follows = last
					s.mu.Lock()
					s.last, last = rest[i], rest[i]
					s.mu.Unlock()
				}
			}
			if rest = rest[len(taken):]; s.isFinal(err) { // the wait below hears it again
				rest = rest[1:]
			}
			return len(rest) == 0
		})
	}
	for _, t := range batch {
		if t.cancelled = d.chance(0.4 / float64(min(len(batch), 10))); t.cancelled {
			s.ledger.send(t.write, void)
			s.atAnyReplica(d, func(_ *replica, box *outbox.Outbox) bool {
				_, err := box.Cancel(t.Name)
				return err == nil || s.isFinal(err)
			})
		}
	}
	for _, t := range batch {
		s.atAnyReplica(d, func(r *replica, box *outbox.Outbox) bool { return s.finish(t, r, box) })
	}
	// A repeat may come long after its answer, and changes nothing.
	if t := pick(d, batch...); d.chance(0.5) && pause.For(s.busy, d.between(0, 20*time.Second)) {
		s.atAnyReplica(d, func(_ *replica, box *outbox.Outbox) bool {
			_, err := box.PutItem(t.Item)
			return s.isFinal(err) || err == nil
		})
	}
}

// isFinal fails the run at a final answer for which a caller has given no cause.
func (s *shop) isFinal(err error) bool {
	switch reason := api.ReasonOf(err); reason {
	case outbox.WasCancelled, outbox.AlreadySent, api.TooOld, api.Expired:
		return true
	case api.Malformed, api.TooLarge, api.Conflict:
		s.failf("an outbox of %s answered %s: %v", s.key.Gateway, reason, err)
	}
	return false
}

func (s *shop) atAnyReplica(d *dice, try func(*replica, *outbox.Outbox) (done bool)) {
	for {
		r := pick(d, s.replicas...)
		if box := r.box.Load(); box != nil && try(r, box) {
			return
		}
		time.Sleep(d.between(0, 2*time.Second))
	}
}

// finish is a PUT, or a DELETE, that waits.
func (s *shop) finish(t *transfer, r *replica, box *outbox.Outbox) (done bool) {
	var answer outbox.Transfer
	var err error
	if t.cancelled {
		answer, err = box.Cancel(t.Name)
	} else {
		answer, err = box.PutItem(t.Item)
	}
	if err == nil && answer.State.Pending() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		if t.cancelled {
			answer, err = box.Wait(ctx, t.Name)
		} else {
			answer, err = box.Await(ctx, t.Item)
		}
	}
	if s.isFinal(err) && api.ReasonOf(err) == api.TooOld {
		answer.State = outbox.TooOld
	} else if err != nil && !s.isFinal(err) {
		return false
	}
	told := claim{write: t.write, payload: string(t.Payload), epoch: answer.Epoch, position: answer.Position, to: "the caller of " + t.Reference + " at " + r.name}
	switch answer.State {
	case outbox.Cancelled:
		s.reach("a cancelled transfer")
		told.payload = void
		fallthrough
	case outbox.Committed:
		s.ledger.note(told)
	case outbox.TooOld:
		if s.reach("a transfer that is too old"); !s.mayGetOld(t) {
			s.failf("%s calls %s too old, though it is new and the log forgets no ID", r, t.Reference)
		}
		s.ledger.refuse(t.write, string(api.TooOld))
	case outbox.Expired:
		if s.reach("an expired transfer"); !timed(t.gateway) || time.Since(t.Created) < api.ShortestDeadline && !s.fastClocks {
			s.failf("%s calls %s expired too soon", r, t.Reference)
		} else if told.payload = void; answer.Position != 0 {
			s.reach("an expiry that took a void")
			s.ledger.note(told)
		}
	case outbox.Waiting, outbox.Cancelling:
		return false
	default:
		s.failf("%s calls %s %q: %v", r, t.Reference, answer.State, err)
	}
	t.end, t.endedAt = answer, s.now()
	s.lastAnswer.Store(int64(t.endedAt))
	s.answers.Add(1)
	return true
}

func (s *shop) mayGetOld(t *transfer) bool { return t.aged || s.forgetsIDs() }

// unmet names a transfer that a restore has undone, and that is not back.
func (s *shop) unmet(log *finalLog) string {
	for _, t := range s.transfers {
		if _, found := log.byWrite[t.write]; !found && t.end.State != outbox.TooOld && !s.staysExpired(t) && !s.calledTooOld(t) {
			return t.describe() + ", but the log lacks it, and no outbox reports that"
		}
	}
	return ""
}

// staysExpired is true of a transfer that needs no record, since the log has expired it in its present epoch, or may call its void too old.
func (s *shop) staysExpired(t *transfer) bool {
	if t.end.State != outbox.Expired {
		return false
	}
	_, restored := s.ledger.restoreAfter(t.endedAt)
	return !restored || s.forgetsIDs()
}

func (t *transfer) describe() string {
	return fmt.Sprintf("%s of %s (%s, aged: %t, cancelled: %t) ended at %.3f s as %s, at %d in epoch %d",
		t.Reference, t.gateway, t.id, t.aged, t.cancelled, t.endedAt.Seconds(), t.end.State, t.end.Position, t.end.Epoch)
}

func (s *shop) judge(log *finalLog) {
	for _, t := range s.transfers {
		s.judgeLegs(log, t.write, t.Legs)
		r, found := log.byWrite[t.write]
		paid := found && !r.Void
		switch {
		case t.end.State == outbox.Cancelled && !t.cancelled && !s.mayGetOld(t) && !timed(t.gateway):
			s.failf("%s, though nobody asked for that", t.describe())
		case !found, t.end.State == outbox.TooOld && s.forgetsIDs(): // it may have been paid before, and the ledger judges the rest
		case paid == (t.end.State == outbox.Committed):
			if t.end.Position != 0 && !log.holds(t.end.Epoch, t.end.Position) {
				s.reach("a transfer that was sent again")
			}
		case s.mayReverse() && s.reported(t):
			s.reach("a reported reversal")
		default:
			s.failf("%s, but the log has it at %d (void: %t); reported: %t", t.describe(), r.Position, r.Void, s.reported(t))
		}
		if before := t.follows; before != nil && paid && !before.cancelled {
			if first := log.byWrite[before.write]; first.Position > r.Position && !first.Void {
				s.failf("%s, and is at %d, but the earlier %s is at %d", t.describe(), r.Position, before.Reference, first.Position)
			}
		}
	}
}

// mayReverse reports whether an outbox can have been away during its turn. With long turns, one that is back soon is in time.
// But no turn helps if a forced recovery has kept a write that had lost to another.
func (s *shop) mayReverse() bool {
	const soon = 20 * time.Second
	first, restored := s.ledger.restoreAfter(0)
	return restored && (s.turn < api.TurnLength || s.length-first > soon || s.cluster.keptTail.Load())
}

// calledTooOld reports whether an outbox shows that a restore has left the transfer too old to send again.
func (s *shop) calledTooOld(t *transfer) bool {
	return s.forgetsIDs() && slices.ContainsFunc(s.replicas, func(r *replica) bool {
		now, err := r.box.Load().Get(t.Name)
		return now.State == outbox.TooOld || api.ReasonOf(err) == api.TooOld
	})
}

func (r *replica) noticeNames(reference string) (named bool) {
	folder, _ := r.parts()
	for _, notice := range []string{"OVERTAKEN", "REVERSED"} {
		err := disk.WithFile(folder, notice, func(f disk.File, size int64) error {
			text := make([]byte, size)
			_, err := f.ReadAt(text, 0)
			named = named || bytes.Contains(text, []byte(strconv.Quote(reference)))
			return err
		})
		if !errors.Is(err, fs.ErrNotExist) {
			r.must(err)
		}
	}
	return named
}
