package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// judgeFolder decides whether this process goes on with the folder's last start, or begins an unproved one.
func (n *Node) judgeFolder(local *wire.Local, found logstore.Recovery, saved *wire.Cluster) {
	marker, self := n.options.Marker, &n.peers.Self
	superseded := n.supersedesMarker(local, saved)
	rebooted := marker.Blank() || superseded || n.markerLapsed
	// The folder may have been proved since it saved its doubts, unless only under an ID that a vouch would take back.
	doubted := local.MovedId != 0 || !local.Start.ProvedBy(n.log.Last())
	n.identity.wentBack = local.WentBack && doubted || marker.Ahead(found.State.Counter) && !superseded
	if !n.markerLapsed {
		n.previousRun = marker.Match(local.Run, local.PreviousRun, found.State.Counter)
	}
	matched := n.previousRun != 0
	n.identity.strayed = local.Strayed && doubted || !matched && local.Host != 0 && local.Host != n.options.HostID
	if self.Start = local.Start; !matched {
		marker.Clear()
		self.Start = n.newStart(local.RaftId)
	}
	if last := n.log.Last(); n.trustsDisk() && !n.outlivedByRestore(saved) && (matched || rebooted) && !found.TailCut && !self.Start.ProvedBy(last) {
		self.Start = self.Start.At(wire.MarkOf(last))
	}
	if n.identity.wentBack && !matched && local.RaftId != 0 {
		n.options.Log.Warn("the data folder is older than this host last left it, so it counts as having lost data")
	}
}

func (n *Node) trustsDisk() bool { return n.options.TrustOwnDisk && !n.identity.wentBack }

func (n *Node) newStart(raftID uint64) *wire.Start {
	return &wire.Start{RaftId: raftID, Id: n.options.Random.Uint64() | 1}
}

// proved reports whether the folder is known to hold all that its Raft ID ever acknowledged.
func (n *Node) proved() bool {
	if n.running() {
		return n.raft.Proved()
	}
	return n.peers.Self.Start.ProvedBy(n.log.Last())
}

// Unproved reports whether the validator may be on an old disk, and so serves no records. Any goroutine may call it.
func (n *Node) Unproved() bool { return n.unproved.Load() }

// showProof keeps Unproved up to date, and forgets the doubts that a proof has ended.
func (n *Node) showProof() {
	unproved := !n.proved()
	// A new Raft ID is proved from the first, which makes up for nothing until the cluster lists it.
	if !unproved && n.running() && n.peers.Roster().Member(n.options.Name).Has(n.peers.Self.RaftID) {
		if n.identity.wentBack, n.identity.strayed = false, false; n.identity.vouched {
			n.identity.vouched = false
			n.writer.Alone(n.log.ClearVouched, nil)
		}
		n.options.Marker.Settle()
	}
	n.markPlace()
	n.tendLease()
	switch {
	case n.unproved.Load() == unproved:
	case unproved:
		n.unproved.Store(true)
		n.options.Log.Info("this validator's disk is unproved; it needs a leader, or every voter")
	default:
		n.unproved.Store(false)
		n.options.Log.Info("this validator's disk is proved")
	}
}

// hearOfStart acts on what a peer's pulse says of this validator's start.
func (n *Node) hearOfStart(from *peers.Peer) {
	switch self := &n.peers.Self; {
	case self.RaftID == 0:
	case !n.running() && !n.replayNeedsPeers(): // it will soon know whether the peer's log has forked from its own
	case from.Pulse.LaterStart.Voids(self.Start):
		n.options.Log.Warn("this data folder has since run on another host, so this one's marker is void", "says", from.Name)
		n.on(unsettled)
		self.Start, n.identity.strayed = n.newStart(self.RaftID), true
		n.peers.DropAll()
	case n.running():
		n.raft.OnAdmission(from.Pulse.Admits)
	}
}

func (m machine) SetStart(start *wire.Start) {
	m.peers.Self.Start = start
	m.writer.SetLocal(m.local(start.RaftId))
}

func (m machine) EpochDue() bool { return m.State.Cluster().EpochDue }

func (m machine) EntryNaming(roll *consensus.Roll) []byte {
	command := &wire.Command{}
	if roll.Lossless {
		command = state.BeginLosslessEpoch(m.nextEpoch(0), m.log.Last())
	} else if roll.NewEpoch != nil {
		command = state.BeginEpoch(m.nextEpoch(roll.After), m.applied.Position, m.log.Last())
		command.BeginEpoch.Moved = roll.NewEpoch.Kept
	}
	command.Starts, command.Rights = roll.Starts, roll.NewEpoch
	data, err := proto.Marshal(command)
	m.Fail(err)
	return record.CommandData(data)
}
