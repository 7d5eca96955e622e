package ingress

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
)

// Records carry their signatures, so only a new write proves who has sent it. All else goes to flow.Repeats.

// repeatsMemory is for how many seconds after a gateway's last repeat its writes' IDs are looked at before they are judged.
const repeatsMemory = 10

// novelty is what is known of a write's ID before it is judged.
type novelty uint8

const (
	takenForNew novelty = iota
	mayBeReplay
	// ownRepeat may not be new, but shares its gateway's request or its bundle with a write that is.
	ownRepeat
)

// account is a flow.Gate or its flow.Repeats.
type account interface {
	Hold(gateway uint32, amount float32)
	Release(gateway uint32, amount float32)
	Charge(gateway uint32, amount float32)
}

func accountOf(gate *flow.Gate, n novelty) account {
	if n == mayBeReplay {
		return flow.NewRepeats(gate)
	}
	return gate
}

// repeaters has the second of each gateway's last repeat. Those that share a place only have more IDs looked at.
type repeaters [1 << 12]atomic.Uint32

func (r *repeaters) note(now time.Time, gateway uint32) {
	r[gateway%uint32(len(r))].Store(uint32(now.Unix()))
}

func (r *repeaters) has(second, gateway uint32) bool {
	last := r[gateway%uint32(len(r))].Load()
	return last != 0 && int32(second-last) <= repeatsMemory
}

// flagRepeats sets the candidates' novelty. It runs between steps.
func (in *Ingress) flagRepeats(g *group, s *scratch, now time.Time) {
	second := uint32(now.Unix())
	if !slices.ContainsFunc(s.numbers, func(gateway uint32) bool { return in.repeaters.has(second, gateway) }) {
		return
	}
	in.askIndex(g, s, s.candidates)
	lost, repeat := in.State.Cluster().GetLostIds(), mayBeReplay
	// Otherwise replays would stop an outbox that begins with what it is unsure of.
	if s.isOneSendersWrites() && slices.ContainsFunc(s.candidates, func(c candidate) bool { return s.isSurelyNew(&c, lost) }) {
		repeat = ownRepeat
	}
	for i := range s.candidates {
		switch c := &s.candidates[i]; {
		case !in.repeaters.has(second, c.gateway):
		case !s.isSurelyNew(c, lost):
			c.novelty = repeat
		case c.count > 1: // only its first ID is known to be new
			c.novelty = ownRepeat
		}
	}
}

func (s *scratch) isOneSendersWrites() bool {
	return len(s.numbers) == 1 && !s.Starts.anyIn(1, int32(len(s.Writes)))
}

// chargeRepeat takes a write that has proved not to be new, or that the leader could not look up.
func (in *Ingress) chargeRepeat(now time.Time, w *slot) {
	in.repeaters.note(now, w.gateway)
	if w.novelty == ownRepeat {
		in.gate.Charge(w.gateway, w.charge)
	} else {
		flow.NewRepeats(in.gate).Charge(w.gateway, w.charge)
	}
}
