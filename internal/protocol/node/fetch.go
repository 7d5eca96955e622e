package node

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	fetchTimeout = 3 * time.Second
	// repairPatience is how long peers that have trimmed less than the leader get
	// to mend an entry that it no longer holds.
	repairPatience = 5 * time.Second
	fetchPause     = 100 * time.Millisecond // after a failure, and between looks for work
)

// fetcher gets from peers what Raft cannot bring: the state, sealed IDs, and
// good copies of damaged entries. It asks for one piece at a time, and works out
// the next from what the folder holds, so a transfer resumes after any failure
// and from any peer.
type fetcher struct {
	asked    *wire.Fetch // nil while no answer is awaited
	source   string
	askedAt  time.Time
	working  bool // storing a piece
	notUntil time.Time
	failures int // each moves on to another peer
	trouble  error

	assembly state.Assembly

	serving            int
	repairs, transfers uint64
}

func (f *fetcher) onLinkDown(peer string) {
	if f.asked != nil && f.source == peer {
		f.asked = nil
	}
}

// fetch asks for the next thing that this validator lacks, if there is any.
func (n *Node) fetch(now time.Time) {
	f := &n.fetcher
	if f.asked != nil && now.Sub(f.askedAt) > fetchTimeout+4*n.peers.RoundTrip() {
		f.asked = nil
		n.fetchDone(errors.New("no answer"))
	}
	if f.asked != nil || f.working || n.recovery.held || now.Before(f.notUntil) || n.peers.Self.RaftID == 0 {
		return
	}
	f.notUntil = now.Add(fetchPause)
	base, mustReset := n.baseToReach(now)
	switch {
	case n.index == nil || n.State.Index() < n.log.Base().Index:
		n.askForState(now)
	case n.index.Sealed() < base.Position && (mustReset || !n.repairsTurn()):
		n.askForIDs(base.Position)
	case mustReset && n.State.Index() < base.Index:
		n.askForState(now)
	case mustReset:
		if n.recovery.blockedAt != 0 {
			// It has acknowledged entries past the damage, which no peer can mend.
			n.retireKeeping("its log is damaged below the others' trim point", n.applied.Index)
		}
		f.transfers++
		n.replaceLog(base)
	default:
		if damaged := n.log.Damaged(); len(damaged) > 0 {
			// Damage that cannot be mended yet must not hold up the rest.
			n.ask(now, &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: damaged[n.options.Random.IntN(len(damaged))].Index})
		}
	}
}

// repairsTurn keeps IDs that no peer can give yet from holding up the repair of entries.
func (n *Node) repairsTurn() bool {
	return n.fetcher.trouble != nil && len(n.log.Damaged()) > 0 && n.options.Random.IntN(2) == 0
}

// baseToReach is where the log must start: its own base, or the leader's if the
// entries up to that can no longer be had.
func (n *Node) baseToReach(now time.Time) (base record.Mark, mustReset bool) {
	if leader := n.leadingPeer(now); leader != nil {
		theirs := leader.Pulse.Base.Value()
		lacks := n.raft != nil && !n.raft.Holds(theirs) && n.writer.Idle() ||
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

// ask sends a request to the leader, or after failures to each peer in turn.
func (n *Node) ask(now time.Time, request *wire.Fetch) {
	f := &n.fetcher
	sources := slices.DeleteFunc(n.peers.Members(now), func(p *peers.Peer) bool { return p.In(api.PhaseEmpty) })
	if len(sources) == 0 || n.peers.Roster().Member(n.options.Name) == nil {
		return
	}
	first := max(slices.Index(sources, n.leadingPeer(now)), 0)
	request.Request = n.options.Random.Uint64()
	f.asked, f.askedAt, f.source = request, now, sources[(first+f.failures)%len(sources)].Name
	n.send(f.source, wire.Control, &wire.Message{Fetch: request})
}

func (n *Node) askForState(now time.Time) {
	f := &n.fetcher
	if request := f.assembly.Next(); request != nil {
		n.ask(now, request)
	} else if snapshot := f.assembly.Take(); n.index == nil || snapshot.Checkpoint.Index > n.State.Index() {
		n.replaceState(snapshot, n.fetchDone)
	}
}

func (n *Node) askForIDs(through uint64) {
	var request []byte
	n.storePiece(func() error { request = n.index.Want(through); return nil }, func(error) {
		if request != nil {
			n.ask(n.options.Now(), &wire.Fetch{Piece: wire.Fetch_IDS, Ids: request})
		}
	})
}

func (n *Node) storePiece(work func() error, done func(error)) {
	var err error
	n.fetcher.working = true
	n.options.Host.Go(host.Upkeep, func() { err = work() }, func() {
		n.fetcher.working = false
		done(err)
	})
}

func (n *Node) onFetched(peer string, answer *wire.Fetched) {
	f := &n.fetcher
	asked := f.asked
	if asked == nil || peer != f.source || answer.Request != asked.Request {
		return
	}
	f.asked = nil
	switch {
	case answer.Error != "":
		n.fetchDone(errors.New(answer.Error))
	case asked.Piece == wire.Fetch_CHECKPOINT:
		n.fetchDone(n.onCheckpoint(answer.Checkpoint))
	case asked.Piece == wire.Fetch_GATEWAY_PAGE:
		n.fetchDone(f.assembly.OnPage(int(asked.At), answer.Page))
	case asked.Piece == wire.Fetch_IDS:
		n.storePiece(func() error { return n.index.Accept(answer.Ids) }, n.fetchDone)
	default:
		n.repair(answer)
	}
}

func (n *Node) onCheckpoint(checkpoint *wire.Checkpoint) error {
	mine := n.State.Cluster()
	switch err := state.CheckFormat(checkpoint); {
	case err != nil:
		return err
	case mine != nil && !bytes.Equal(mine.LogId, checkpoint.Cluster.LogId):
		return errors.New("it holds another log")
	case mine != nil && checkpoint.Index <= n.State.Index() || checkpoint.Index < n.log.Base().Index:
		return errors.New("its checkpoint is too old")
	}
	n.fetcher.assembly.OnCheckpoint(checkpoint, n.State.Snapshot().Pages)
	return nil
}

func (n *Node) repair(answer *wire.Fetched) {
	damaged, mended := n.log.Damaged(), uint64(0)
	n.storePiece(func() error {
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
		if n.fetcher.repairs += mended; mended > 0 {
			n.options.Log.Warn("repaired damaged entries from a peer", "entries", mended, "peer", n.fetcher.source)
		}
		n.fetchDone(err)
	})
}

// fetchDone goes straight on after a success, and to another peer after a failure.
func (n *Node) fetchDone(err error) {
	f := &n.fetcher
	if f.trouble = err; err != nil {
		f.failures++
		f.notUntil = n.options.Now().Add(fetchPause)
		return
	}
	f.notUntil = time.Time{}
}
