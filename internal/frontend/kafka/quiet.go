package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// passTime is how long one pass goes on reading.
const passTime = 100 * time.Millisecond

// pass moves each of a group's cursors up to its shard's next record. A client commits only what it
// has been sent, so a quiet shard would otherwise seem to lag, and hold retention or fall behind it.
type pass struct {
	// These are by shard.
	from, to []uint64
	stopped  []bool
}

// startPass works in the background, so that no commit waits for a disk or a bucket.
func (l *leases) startPass() <-chan pass {
	p, done := pass{stopped: slices.Clone(l.stopped)}, make(chan pass, 1)
	for _, save := range l.saves {
		p.from, p.to = append(p.from, save.Cursor.Position), append(p.to, save.Cursor.Position)
	}
	l.working.Go(func() {
		ctx := l.group.alive
		if api.ReasonOf(l.passArchived(ctx, p)) == api.Repairing && l.keyIsElsewhere() {
			l.group.end() // so that it moves there
		}
		for began, more := time.Now(), true; more && time.Since(began) < passTime; {
			more = false
			l.search(ctx, func() { more = l.svc.PassOthers(p.to, p.stopped) })
		}
		_ = l.svc.CheckBrokersRead(ctx, l.group.name) // for the list, since a member learns it from its fetch
		done <- p
	})
	return done
}

// endPass leaves out the shards that a commit has moved meanwhile. The next renewal saves the rest.
func (l *leases) endPass(p pass) {
	for i := range l.saves {
		if save := &l.saves[i]; save.Cursor.Position == p.from[i] {
			save.Cursor, save.Passed, l.stopped[i] = save.Cursor.At(p.to[i]), save.Passed+p.to[i]-p.from[i], p.stopped[i]
		}
	}
}

// passArchived moves the shards that are behind the trim point.
func (s *Server) passArchived(ctx context.Context, p pass) error {
	began := time.Now()
	for i := range p.to {
		filter := api.Filter{Shard: api.Shard{Index: uint32(i), Of: uint32(len(p.to))}}
		for !p.stopped[i] && p.to[i]+1 < s.svc.First() && time.Since(began) < passTime {
			part, err := s.svc.FetchArchived(ctx, p.to[i]+1, filter, errBackPastTrim)
			if err != nil {
				return err
			}
			var page api.Page
			s.search(ctx, func() {
				page, err = part.Scan(p.to[i]+1, 1, filter, func(r *api.Record) { p.to[i], p.stopped[i] = r.Position-1, !r.Void })
			})
			if err != nil || page.Next == 0 {
				return err
			} else if !p.stopped[i] {
				p.to[i] = page.Next - 1
			}
		}
	}
	return nil
}

// keyIsElsewhere reports whether another broker has the archive's key, and this one has not.
func (s *Server) keyIsElsewhere() bool {
	all, _ := s.brokers()
	isSelf := func(b broker) bool { return b.name == s.svc.Info().Validator }
	return slices.ContainsFunc(all, isSelf) && !slices.ContainsFunc(all.withKey(), isSelf)
}

// search runs work in its turn among those that sift the history, unless ctx ends first.
func (s *Server) search(ctx context.Context, work func()) {
	last, _ := s.svc.Applied()
	_ = s.options.Budget.Search.Run(ctx, last, func() uint64 { work(); return 0 })
}
