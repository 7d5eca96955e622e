package load

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

// A sender with a deadline does what the clients do. It sends its newest writes first, so
// its whole backlog is in again. It asks for the fates of those that it could not send in time.

// timed is what such a sender has besides.
type timed struct {
	// askAt is never unless the sender is in its shard's asks, or is waiting for an answer.
	askAt, askedAt time.Duration
	asking         bool
	// overdue are too late to send.
	overdue []write
}

// Deadlines lists the gateways of each group that has one.
func (p *Population) Deadlines() (sets []api.SetDeadline) {
	var last *group
	for g := range p.gateways() {
		if g.group.Deadline == 0 {
			continue
		}
		if g.group != last || len(sets[len(sets)-1].Names) == api.MaxDeadlineNames {
			last, sets = g.group, append(sets, api.SetDeadline{MS: uint32(g.group.Deadline.Milliseconds())})
		}
		sets[len(sets)-1].Names = append(sets[len(sets)-1].Names, g.name())
	}
	return sets
}

func (w *write) tooLate(now time.Duration) bool {
	deadline := w.sender.group.Deadline
	return !w.insists && now >= w.arrived+deadline-pace.LastMoment(deadline)
}

func (w *write) overdueAt() time.Duration {
	return w.arrived + w.sender.group.Deadline + pace.OverdueBy
}

// hold takes the write that has just arrived.
func (s *shard) hold(g *sender) {
	g.again = append(g.again, write{})
	w := &g.again[len(g.again)-1]
	s.takeFresh(g, w)
	s.askBy(g, w.overdueAt())
}

// askBy changes nothing if an earlier question is due or open, since its end looks at all the sender's writes.
func (s *shard) askBy(g *sender, at time.Duration) {
	t := g.timed
	if at = max(at, t.askedAt+pace.AskEvery); at < t.askAt {
		t.askAt = at
		s.asks.push(t.askAt, g)
	}
}

// hasInTime leaves the backlog empty unless its last write may still be sent.
func (g *sender) hasInTime(now time.Duration) bool {
	if len(g.again) > 0 && g.again[len(g.again)-1].tooLate(now) {
		g.setAside(now)
	}
	return len(g.again) > 0
}

func (s *shard) sendNewest(g *sender, now time.Duration) {
	for before := -1; g.hasInTime(now) && len(g.again) != before; {
		count := 0
		for before = len(g.again); count < min(before, g.group.batchLimit) && !g.again[before-1-count].tooLate(now); {
			count++
		}
		s.sendFreely(g, count, now)
	}
}

func (g *sender) setAside(now time.Duration) {
	g.again = slices.DeleteFunc(g.again, func(w write) bool {
		late := w.tooLate(now)
		if late {
			g.timed.overdue = append(g.timed.overdue, w)
		}
		return late
	})
}

func (s *shard) ask(g *sender, now time.Duration) {
	t, request := g.timed, api.CheckIn{Gateway: g.name()}
	var asked []write
	g.setAside(now)
	t.overdue = slices.DeleteFunc(t.overdue, func(w write) bool {
		due := w.overdueAt() <= now && len(asked) < api.MaxExpire
		if due {
			asked, request.Expire = append(asked, w), append(request.Expire, w.id())
		}
		return due
	})
	if len(asked) == 0 {
		s.askNext(g)
		return
	}
	if t.asking = true; len(asked) < api.MaxExpire {
		t.askedAt = now
	}
	request.Signature = s.options.Population.sign(&g.identity, uint64(now), request.Signed(s.options.LogID))
	s.options.Observer.Expire(request, func(fates []api.Fate) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.takeFates(g, asked, fates)
		s.askNext(g)
	})
}

func (s *shard) askNext(g *sender) {
	next := never
	for _, held := range [][]write{g.timed.overdue, g.again} {
		for i := range held {
			if !held[i].insists {
				next = min(next, held[i].overdueAt())
			}
		}
	}
	if g.timed.askAt, g.timed.asking = never, false; next != never {
		s.askBy(g, next)
	}
}

// takeFates takes none if the question had no answer.
func (s *shard) takeFates(g *sender, asked []write, fates []api.Fate) {
	now := s.now()
	for i := range asked {
		switch w := &asked[i]; {
		case len(fates) != len(asked) || fates[i] == api.FateOpen:
			g.timed.overdue = append(g.timed.overdue, *w)
		case fates[i] == api.FateExpired:
			s.options.Ledger.Expired(w.Key)
			s.outboxes.add(w.arrived, -1)
			t := s.tally(g.group, int(g.region), now)
			t.Expired++
			t.Verdict.AddWait(now - w.arrived)
		default:
			w.insists, w.due = true, now
			s.sendAgain(w)
		}
	}
}
