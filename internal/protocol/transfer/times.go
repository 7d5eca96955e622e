package transfer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// A peer that has given no times is asked again soon, and one that knows no more of them itself only rarely.
const askForTimesAgain, askUnknowingAgain = 5 * time.Second, time.Hour

// lostTimes is about trimmed records that this validator dropped, never had or cannot read, and whose times it has not noted.
// Upkeep takes those that are gone to be of any time, which fails ranges that they are not in. A peer may know better.
type lostTimes struct {
	// through is the last position of such records.
	through uint64
	// noted is the state's summary when that was last looked at, and unknown says that it has some of any time.
	noted   *wire.TrimmedTimes
	unknown bool
	// askAt is when each peer that has been asked for these may be asked again.
	askAt map[string]time.Time
}

func (t *lostTimes) covered() bool { return t.noted.GetThrough() >= t.through }

func partlyUnknown(times *wire.TrimmedTimes) bool {
	summary, err := timeindex.ParseSummary(times.GetSummary())
	return err == nil && summary.PartlyUnknown()
}

func (p *Planner) watchTimes() {
	t := &p.times
	if noted := p.State.TrimmedTimes(); noted != t.noted {
		t.noted, t.unknown = noted, partlyUnknown(noted)
	}
	if through := max(p.Log.Base().Position, p.unsealableThrough); through != t.through {
		if t.through = through; !t.covered() {
			clear(t.askAt)
		}
	}
}

// timesSources are the peers to ask for times now.
func (p *Planner) timesSources(now time.Time) []string {
	if p.State.Cluster() == nil || p.times.covered() && !p.times.unknown {
		return nil
	}
	return slices.DeleteFunc(p.holders(now), func(name string) bool { return now.Before(p.times.askAt[name]) })
}

// mayGetTimes reports whether some peer has yet to be asked for times that are not noted.
func (p *Planner) mayGetTimes(now time.Time) bool {
	return !p.times.covered() && slices.ContainsFunc(p.holders(now), func(name string) bool { return p.times.askAt[name].IsZero() })
}

func (p *Planner) askForTimes(now time.Time, peer string) {
	t := &p.times
	if t.askAt == nil {
		t.askAt = map[string]time.Time{}
	}
	t.askAt[peer] = now.Add(askForTimesAgain)
	p.Ask(now, Want{Request: &wire.Fetch{Piece: wire.Fetch_CHECKPOINT}, Sources: []string{peer}, Take: func(answer *wire.Fetched) {
		p.watchTimes()
		theirs := answer.Checkpoint.GetTrimmedTimes()
		unknown := partlyUnknown(theirs)
		if unknown {
			t.askAt[peer] = now.Add(askUnknowingAgain)
		}
		better := !t.covered() || t.unknown && !unknown
		if better && theirs.GetThrough() >= max(t.through, 1) && p.CheckPeer(answer.Checkpoint) == nil {
			p.State.SetTrimmedTimes(theirs)
		}
		p.Done(nil)
	}})
}
