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
