package ids

import "sync/atomic"

// A few new IDs in a million look like resends, and a storm of real ones must not get them refused.
// So a write that is likely to be new may read without a turn. Times here are positions.

// wrongGuesses is how often in a quarter of a span that may prove wrong for unordered writes.
const wrongGuesses = 256

// priorities holds the times until which it may not. Some gateways share a place.
type priorities struct {
	// An ordered write holds up others, so only its gateway's last wrong guess counts against it.
	ordered [64]atomic.Uint64
	// An unordered one's gateway must have had no write that was, or may have been, a resend.
	unordered []atomic.Uint64
	// paidAt is when the wrong guesses for unordered writes will have been earned.
	paidAt atomic.Uint64
}

func (x *Index) suspension() uint64 { return x.span/4 + 1 }

func (l *lookup) hasPriority() bool {
	p, now := &l.priorities, l.added.Load()
	if l.ordered {
		return now >= topOf(p.ordered[:], l.write.Key.Gateway).Load()
	}
	return l.isWrite && now >= topOf(p.unordered, l.write.Key.Gateway).Load() && p.paidAt.Load() < now+l.suspension()
}

// notePriority takes what a lookup has found.
func (l *lookup) notePriority(match Match) {
	p, now, known := &l.priorities, l.added.Load(), match != (Match{})
	if l.isWrite && (known || l.refused) {
		topOf(p.unordered, l.write.Key.Gateway).Store(now + l.suspension())
	}
	switch {
	case !known || !l.tookPriority:
	case l.ordered:
		topOf(p.ordered[:], l.write.Key.Gateway).Store(now + l.suspension())
	default:
		if paidAt := p.paidAt.Load(); paidAt < now {
			p.paidAt.CompareAndSwap(paidAt, now)
		}
		p.paidAt.Add(l.suspension()/wrongGuesses + 1)
	}
}
