package outbox

import (
	"context"
	"slices"
	"sync"
)

// lookAhead settles the next transfers that another outbox has cancelled or paid, for as long as it meets any that would
// end an ordered call. Each of those would otherwise take a call of its own.
func (p *pass) lookAhead(ctx context.Context, takenRows []*takenRow) {
	open := slices.DeleteFunc(slices.Clone(takenRows), func(c *takenRow) bool { return c.dropped || c.asked })
	for some := range slices.Chunk(open, lookupsAtOnce) {
		var lookups sync.WaitGroup
		verdicts := make([]verdict, len(some))
		brief, giveUp := context.WithTimeout(ctx, askLogFor)
		for i, c := range some {
			lookups.Go(func() { verdicts[i], _ = p.lookUp(brief, &c.row) }) // if it fails, the write will tell
		}
		lookups.Wait()
		giveUp()
		for i, c := range some {
			if c.asked, c.dropped = true, verdicts[i].position != 0; c.dropped {
				p.note(verdicts[i])
			}
		}
		if !slices.ContainsFunc(verdicts, func(v verdict) bool { return v.state == Cancelled || v.state == Conflict }) {
			return
		}
	}
}
