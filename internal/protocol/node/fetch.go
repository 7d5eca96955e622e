package node

import (
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/transfer"
	"github.com/weirlog/weir/internal/storage/record"
)

// repairPatience is how long peers that have trimmed less than the leader get
// to mend an entry that it no longer holds.
const repairPatience = 5 * time.Second

// transfers is what a validator fetches from its peers, and gives to them.
type transfers struct {
	fetcher  transfer.Fetcher
	server   transfer.Server
	assembly state.Assembly
	// repairs counts mended entries, and resets the times that the log was replaced.
	repairs, resets uint64
	// unsealable is the last position of any damaged entry that was found below the trim point.
	unsealable uint64
}

func (n *Node) newTransfers() transfers {
	o := &n.options
	return transfers{
		fetcher: transfer.Fetcher{Now: o.Now, Random: o.Random, Send: n.send, Go: o.Host.Go},
		server:  transfer.Server{Go: o.Host.Go},
	}
}

// fetch asks for the next thing that this validator lacks, if there is any.
func (n *Node) fetch(now time.Time) {
	f := &n.transfers.fetcher
	f.Expire(now, n.peers.RoundTrip())
	if n.recovery.held || n.peers.Self.RaftID == 0 || !f.TakeTurn(now) {
		return
	}
	base, mustReset := n.baseToReach(now)
	sealedByPeers := max(base.Position, n.unsealable())
	switch {
	case n.index == nil || n.State.Index() < n.log.Base().Index:
		n.askForState(now)
	case n.index.Sealed() < base.Position && mustReset:
		n.askForIDs(base.Position)
	case n.index.Sealed() < sealedByPeers && !mustReset && !n.repairsTurn():
		n.askForIDs(sealedByPeers)
	case mustReset && n.State.Index() < base.Index:
		n.askForState(now)
	case mustReset:
		if n.recovery.blockedAt != 0 {
			// It has acknowledged entries past the damage, which no peer can mend.
			n.retireKeeping("its log is damaged below the others' trim point", n.applied.Index)
		}
		n.transfers.resets++
		n.replaceLog(base)
	default:
		if damaged := n.log.Damaged(); len(damaged) > 0 {
			// Damage that cannot be mended yet must not hold up the rest.
			n.ask(now, &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: damaged[n.options.Random.IntN(len(damaged))].Index}, n.repair)
		}
	}
}

// unsealable is the position through which only peers may be able to give sealed IDs. Once they have
// trimmed an entry that is damaged here, nothing mends it, and without its IDs this log could never be trimmed.
func (n *Node) unsealable() uint64 {
	trimmed := min(n.State.Cluster().GetTrim().GetIndex(), n.applied.Index)
	for _, damaged := range n.log.Damaged() {
		if damaged.Index <= trimmed {
			n.transfers.unsealable = max(n.transfers.unsealable, damaged.Position)
		}
	}
	return n.transfers.unsealable
}

// repairsTurn keeps IDs that no peer can give yet from holding up the repair of entries.
func (n *Node) repairsTurn() bool {
	return n.transfers.fetcher.Trouble() != nil && len(n.log.Damaged()) > 0 && n.options.Random.IntN(2) == 0
}

// baseToReach is where the log must start: its own base, or the leader's if the
// entries up to that can no longer be had.
func (n *Node) baseToReach(now time.Time) (base record.Mark, mustReset bool) {
	if leader := n.leadingPeer(now); leader != nil {
		theirs := leader.Pulse.Base.Value()
		lacks := n.running() && !n.raft.Holds(theirs) && n.writer.Idle() ||
			n.recovery.blockedAt != 0 && now.Sub(n.recovery.blockedSince) > repairPatience
		if theirs.Index > n.applied.Index && lacks {
			return theirs, true
		}
	}
	return n.log.Base(), false
}

func (n *Node) leadingPeer(now time.Time) (leader *peers.Peer) {
	for _, p := range n.peers.Members(now) {
		if p.In(api.PhaseLeader) && (leader == nil || p.Pulse.Term > leader.Pulse.Term) {
			leader = p
		}
	}
	return leader
}

// ask prefers the leader as a source.
func (n *Node) ask(now time.Time, request *wire.Fetch, take func(*wire.Fetched)) {
	if n.peers.Roster().Member(n.options.Name) == nil {
		return
	}
	holders := slices.DeleteFunc(n.peers.Members(now), func(p *peers.Peer) bool { return p.In(api.PhaseEmpty) })
	first := max(slices.Index(holders, n.leadingPeer(now)), 0)
	want := transfer.Want{Request: request, Take: take}
	for _, p := range slices.Concat(holders[first:], holders[:first]) {
		want.Sources = append(want.Sources, p.Name)
	}
	n.transfers.fetcher.Ask(now, want)
}

func (n *Node) askForState(now time.Time) {
	t := &n.transfers
	if request := t.assembly.Next(); request != nil {
		n.ask(now, request, func(answer *wire.Fetched) {
			if request.Piece == wire.Fetch_CHECKPOINT {
				t.fetcher.Done(n.onCheckpoint(answer.Checkpoint))
			} else {
				t.fetcher.Done(t.assembly.OnPage(int(request.At), answer.Page))
			}
		})
	} else if snapshot := t.assembly.Take(); n.index == nil || snapshot.Checkpoint.Index > n.State.Index() {
		n.replaceState(snapshot, t.fetcher.Done)
	}
}

func (n *Node) askForIDs(through uint64) {
	f := &n.transfers.fetcher
	var request []byte
	f.Store(func() error { request = n.index.Want(through); return nil }, func(error) {
		if request != nil {
			n.ask(n.options.Now(), &wire.Fetch{Piece: wire.Fetch_IDS, Ids: request}, func(answer *wire.Fetched) {
				f.Store(func() error { return n.index.Accept(answer.Ids) }, f.Done)
			})
		}
	})
}

func (n *Node) onCheckpoint(checkpoint *wire.Checkpoint) error {
	err := state.CheckFormat(checkpoint)
	if err == nil {
		err = n.lineage.checkPeer(checkpoint.Cluster)
	}
	switch {
	case errors.Is(err, ErrSuperseded):
		n.Fail(err)
		return err
	case err != nil:
		return err
	case n.State.Cluster() != nil && checkpoint.Index <= n.State.Index() || checkpoint.Index < n.log.Base().Index:
		return errors.New("its checkpoint is too old")
	}
	n.transfers.assembly.OnCheckpoint(checkpoint, n.State.Snapshot().Pages)
	return nil
}

func (n *Node) repair(answer *wire.Fetched) {
	f, damaged, mended := &n.transfers.fetcher, n.log.Damaged(), uint64(0)
	f.Store(func() error {
		for _, e := range answer.Entries {
			if slices.ContainsFunc(damaged, func(m record.Mark) bool { return m.Index == e.GetIndex() && m.Term == e.GetTerm() }) {
				if err := n.log.Repair(e); err != nil {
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
		if n.transfers.repairs += mended; mended > 0 {
			n.options.Log.Warn("repaired damaged entries from a peer", "entries", mended, "peer", f.Source())
		}
		f.Done(err)
	})
}
