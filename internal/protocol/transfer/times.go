package transfer

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// lostTimes is about trimmed records that this validator dropped, or never had, before it had noted their times.
// Upkeep then takes them to be of any time, which fails ranges that they are not in. A peer knows better.
type lostTimes struct {
	wanted bool
	// base is the position before the log's start when that was last found.
	base uint64
}

// watchTimes must see each gap before upkeep has covered it, which takes more than a tick.
func (p *Planner) watchTimes() {
	if base := p.Log.Base().Position; base != p.times.base && p.State.Cluster() != nil && p.State.TrimmedTimes().GetThrough() < base {
		p.times = lostTimes{wanted: true, base: base}
	}
}

// askForTimes takes any answer as the last word, since a peer of an earlier release has none.
func (p *Planner) askForTimes(now time.Time) {
	p.ask(now, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT}, func(answer *wire.Fetched) {
		err := p.CheckPeer(answer.Checkpoint)
		if theirs := answer.Checkpoint.GetTrimmedTimes(); err == nil && theirs.GetThrough() >= p.Log.Base().Position {
			p.State.SetTrimmedTimes(theirs)
		}
		p.times.wanted = err != nil
		p.Done(err)
	})
}
