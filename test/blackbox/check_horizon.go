package main

import (
	"encoding/binary"
	"fmt"
	"time"
)

const tooOld = "too_old"

// firstHalf is what orders a UUIDv7. It is zero for any other ID.
func (k key) firstHalf() uint64 {
	if id := k.uuid(); id[6]>>4 == 7 && id[8]>>6 == 2 {
		return binary.BigEndian.Uint64(id[:])
	}
	return 0
}

// checkTooOld holds each such answer to the log. It names a position that has been trimmed, and the write
// is never at a later one. Its gateway had sent an ID at least as late, which was not dated far ahead.
func checkTooOld(f *facts, v *verdict) {
	sent := map[string]highWater{}
	for _, t := range f.tries {
		if half := t.firstHalf(); t.live() && unixMS(half>>16).instant() < t.req.Start+time.Hour {
			sent[t.Gateway] = append(sent[t.Gateway], level{t.req.Start, half})
		}
	}
	for _, w := range sent {
		w.settle()
	}
	first := f.trimmed.before(f.at(stageDone))
	sound := func(k key, through uint64, at instant) bool {
		return k.firstHalf() != 0 && k.firstHalf() <= sent[k.Gateway].before(at) && through < first && f.placed[k].Position <= through
	}
	for _, t := range f.tries {
		if t.Reason == tooOld {
			v.expect(sound(t.key, t.Position, t.req.End), func() string { return fmt.Sprintf("%v, and is at %d (0 is nowhere)", t, f.placed[t.key].Position) })
		}
	}
	for _, l := range f.Lookups {
		if l.Reason == tooOld {
			v.expect(!l.Forged && sound(l.key, l.First-1, l.End), l.String)
		}
	}
}

// horizon is the highest position that an answer of too_old has named.
func (f *facts) horizon() highWater {
	var horizon highWater
	for _, t := range f.tries {
		if t.Reason == tooOld {
			horizon = append(horizon, level{t.req.End, t.Position})
		}
	}
	horizon.settle()
	return horizon
}

// checkRemembered takes each too_old as word that its position was trimmed at least as long ago as IDs
// are remembered. No default read that began since then may have held that position.
func checkRemembered(f *facts, v *verdict) {
	remember := time.Duration(f.Header.Initial.Retention.Remember) * time.Second
	horizon := f.horizon()
	for _, r := range f.Reads {
		if through := horizon.before(r.Start + remember); through > 0 && r.isPage() && r.MinPosition == 0 && len(r.Entries) > 0 {
			v.expect(remember >= 0 && r.Entries[0].Position > through, func() string {
				return fmt.Sprintf("%v, from position %d, though IDs through %d were too old within %v", r, r.Entries[0].Position, through, remember)
			})
		}
	}
}

// checkBehindHorizon takes the repeats of IDs that had committed at or before a position which some
// answer had already called too old. Each gets too_old or its first position, and is never new.
func checkBehindHorizon(f *facts, v *verdict) {
	horizon, forgotten := f.horizon(), 0
	for _, t := range f.tries {
		if s, ok := f.knownBefore(t.key, t.req.Start); ok && t.Flaw == "" && t.final() && s.Position <= horizon.before(t.req.Start) {
			if t.Reason == tooOld {
				forgotten++
			}
			v.expect(rightRepeat(t, s) || t.Reason == tooOld && s.Position <= t.Position, func() string { return fmt.Sprintf("%v, but its ID was at %d", t, s.Position) })
		}
	}
	v.figures = append(v.figures, fmt.Sprintf("%d were too old", forgotten))
}
