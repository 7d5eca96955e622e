package transfer

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// Planner works out what a validator lacks, and has its Fetcher get that.
type Planner struct {
	Fetcher
	Log    *logstore.Log
	State  *state.State
	Peers  *peers.Table
	Logger *slog.Logger
	// CheckPeer fails for a peer's state that this folder must not take.
	CheckPeer    func(*wire.Checkpoint) error
	ReplaceState func(snapshot state.Snapshot, done func(error))
	ReplaceLog   func(base record.Mark)

	// Repairs counts mended entries, and Resets the times that the log was replaced.
	Repairs, Resets uint64

	assembly state.Assembly
	start    start
	// unsealableThrough is the last position of any damaged entry that was found below the trim point.
	unsealableThrough uint64
	givenUp           record.Mark
	times             lostTimes
}

// Situation is how the validator stands at a tick.
type Situation struct {
	// Index is nil while it has no log.
	Index   *ids.Index
	Applied uint64
	// Checkpointed is the index of the saved state.
	Checkpointed func() uint64
	// Busy is set while something else is changing its folder.
	Busy bool
	// CannotReach reports that its log will never come to a mark by itself.
	CannotReach func(record.Mark) bool
	// Trimmed is the index of the newest committed trim that it knows of.
	Trimmed uint64
	// Votes is set if it takes part as a voter. Spared reports that the others are a sound majority without it.
	Votes  bool
	Spared func() bool
}

// Advance asks for the next thing that the validator lacks, if there is any.
func (p *Planner) Advance(now time.Time, s Situation) {
	p.Expire(now, p.Peers.RoundTrip())
	p.watchStart(now, s)
	p.watchTimes()
	p.giveUpTrimmed(now, s)
	if s.Busy || !p.TakeTurn(now) {
		return
	}
	base, mustReset := p.baseToReach(now, s)
	sealedByPeers := max(base.Position, p.unsealable(s.Applied))
	switch {
	case s.Index == nil || p.State.Index() < p.Log.Base().Index:
		p.askForState(now, s)
	case mustReset && p.State.Index() < base.Index: // before the IDs, since only the state says which branch of a fork it is from
		p.askForState(now, s)
	case s.Index.Sealed() < base.Position && mustReset:
		p.askForIDs(s.Index, base.Position)
	case s.Index.Sealed() < sealedByPeers && !mustReset && !p.repairsTurn():
		p.askForIDs(s.Index, sealedByPeers)
	case mustReset:
		p.Resets, p.givenUp = p.Resets+1, record.Mark{}
		p.ReplaceLog(base)
	case p.Log.Flawed():
		p.Store(p.Log.MendFlaw, func(err error) {
			if err == nil {
				p.Logger.Warn("mended a log file outside its entries")
			}
			p.Done(err)
		})
	default:
		damaged, sources := p.Log.Damaged(), p.timesSources(now)
		if len(sources) > 0 && (len(damaged) == 0 || p.Trouble() != nil && p.Random.IntN(2) == 0) {
			p.askForTimes(now, slices.MinFunc(sources, func(a, b string) int { return p.times.askAt[a].Compare(p.times.askAt[b]) }))
		} else if len(damaged) > 0 {
			// Damage that cannot be mended yet must not hold up the rest.
			p.ask(now, &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: damaged[p.Random.IntN(len(damaged))].Index}, p.repair)
		}
	}
}

// unsealable is the position through which only peers may be able to give sealed IDs. Once they have
// trimmed an entry that is damaged here, nothing mends it, and without its IDs this log could never be trimmed.
func (p *Planner) unsealable(applied uint64) uint64 {
	trimmed := min(p.State.Cluster().GetTrim().GetIndex(), applied)
	for _, damaged := range p.Log.Damaged() {
		if damaged.Index <= trimmed {
			p.unsealableThrough = max(p.unsealableThrough, damaged.Position)
		}
	}
	return p.unsealableThrough
}

// giveUpTrimmed ends the search for damaged entries that a trim has passed, once no peer has mended them,
// each has been asked for their times, and no restart needs them.
func (p *Planner) giveUpTrimmed(now time.Time, s Situation) {
	if s.Index == nil || p.unsealableThrough == 0 || p.Trouble() == nil && len(p.Peers.Members(now)) > 0 || p.mayGetTimes(now) {
		return
	}
	trim := p.State.Cluster().GetTrim().Value()
	for _, damaged := range p.Log.Damaged() {
		if damaged.Index <= min(trim.Index, s.Applied, s.Checkpointed()) && damaged.Position <= s.Index.Sealed() {
			p.givenUp = damaged
			p.Log.GiveUp(damaged.Index)
		}
	}
}

// Base is the entry after which a peer can have every other from this log.
func (p *Planner) Base() record.Mark {
	if base := p.Log.Base(); base.Index >= p.givenUp.Index {
		return base
	}
	return p.givenUp
}

// repairsTurn keeps IDs that no peer can give yet from holding up the repair of entries.
func (p *Planner) repairsTurn() bool {
	return p.Trouble() != nil && len(p.Log.Damaged()) > 0 && p.Random.IntN(2) == 0
}

// baseToReach is where the log must start: its own base, or the leader's if the
// entries up to that can no longer be had, or this log has lost some after it.
func (p *Planner) baseToReach(now time.Time, s Situation) (base record.Mark, mustReset bool) {
	p.start.awaited = false
	if leader := p.leadingPeer(now); leader != nil {
		theirs := leader.Pulse.Base.Value()
		if theirs.Index > s.Applied && s.CannotReach(theirs) && p.mayStartAfter(now, theirs.Index) || p.mustCopyAgain(now, leader, s) {
			return theirs, true
		}
	}
	return p.Log.Base(), false
}

func (p *Planner) leadingPeer(now time.Time) (leader *peers.Peer) {
	for _, peer := range p.Peers.Members(now) {
		if peer.In(api.PhaseLeader) && (leader == nil || peer.Pulse.Term > leader.Pulse.Term) {
			leader = peer
		}
	}
	return leader
}

// holders names the peers that have a log, from the leader on. Nobody answers a validator that is no member.
func (p *Planner) holders(now time.Time) (names []string) {
	if p.Peers.Roster().Member(p.Peers.Self.Name) == nil {
		return nil
	}
	holders := slices.DeleteFunc(p.Peers.Members(now), func(peer *peers.Peer) bool { return peer.In(api.PhaseEmpty) })
	first := max(slices.Index(holders, p.leadingPeer(now)), 0)
	for _, peer := range slices.Concat(holders[first:], holders[:first]) {
		names = append(names, peer.Name)
	}
	return names
}

func (p *Planner) ask(now time.Time, request *wire.Fetch, take func(*wire.Fetched)) {
	p.Ask(now, Want{Request: request, Sources: p.holders(now), Take: take})
}

func (p *Planner) askForState(now time.Time, s Situation) {
	if request := p.assembly.Next(); request != nil {
		p.ask(now, request, func(answer *wire.Fetched) {
			if request.Piece == wire.Fetch_CHECKPOINT {
				p.Done(p.onCheckpoint(answer.Checkpoint))
			} else {
				p.Done(p.assembly.OnPage(int(request.At), answer.Page))
			}
		})
	} else if snapshot := p.assembly.Take(); s.Index == nil || snapshot.Checkpoint.Index > p.State.Index() {
		if err := p.CheckPeer(snapshot.Checkpoint); err != nil { // an empty validator may have met another epoch meanwhile
			p.Done(err)
			return
		}
		p.ReplaceState(snapshot, p.Done)
	}
}

func (p *Planner) askForIDs(index *ids.Index, through uint64) {
	var request []byte
	p.Store(func() error { request = index.Want(through); return nil }, func(error) {
		if request != nil {
			p.ask(p.Now(), &wire.Fetch{Piece: wire.Fetch_IDS, Ids: request}, func(answer *wire.Fetched) {
				p.Store(func() error { return index.Accept(answer.Ids) }, p.Done)
			})
		}
	})
}

func (p *Planner) onCheckpoint(checkpoint *wire.Checkpoint) error {
	switch err := p.CheckPeer(checkpoint); {
	case err != nil:
		return err
	case p.State.Cluster() != nil && checkpoint.Index <= p.State.Index() || checkpoint.Index < p.Log.Base().Index:
		return errors.New("its checkpoint is too old")
	}
	p.assembly.OnCheckpoint(checkpoint, p.State.Snapshot().Pages)
	return nil
}

func (p *Planner) repair(answer *wire.Fetched) {
	damaged, mended := p.Log.Damaged(), uint64(0)
	p.Store(func() error {
		for _, e := range answer.Entries {
			if slices.ContainsFunc(damaged, func(m record.Mark) bool { return m.Index == e.GetIndex() && m.Term == e.GetTerm() }) {
				if err := p.Log.Repair(e); err != nil {
					return err
				}
				mended++
			}
		}
		if mended == 0 {
			return errors.New("it holds another entry at that index")
		}
		return nil
	}, func(err error) {
		if p.Repairs += mended; mended > 0 {
			p.Logger.Warn("repaired damaged entries from a peer", "entries", mended, "peer", p.Source())
		}
		p.Done(err)
	})
}
