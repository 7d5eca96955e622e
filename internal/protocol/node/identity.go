package node

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const saveEvery = time.Second

// identity is the life of the Raft ID. An ID belongs to one life of one folder:
// a validator that may have forgotten something takes a new one, and joins as a
// learner.
type identity struct {
	// minted is set if the ID was made in this run. Only such an ID may join, since
	// an older one that the roster lacks may have voted before it was replaced.
	minted  bool
	wantsIn bool
	savedAt time.Time
	// movedID was retired only because the folder had moved.
	movedID uint64
	// forked is set if the folder has gone back to when it held the only vote.
	forked bool
	// tailCut is set from when a garbled tail is cut off the log until a leader has made up for it.
	tailCut bool
	// wentBack is set from when the marker shows that the folder is an old one until it is proved.
	wentBack bool
	// strayed is as in wire.Local, and vouched as logstore.Log.Vouched.
	strayed, vouched bool
	// relinked is set once it has made its links anew for the return of its name.
	relinked bool
}

func (n *Node) loadIdentity(found logstore.Recovery, saved *wire.Cluster) error {
	local, err := wire.DecodeLocal(found.State.Local)
	if err != nil {
		return err
	}
	if local.Name != "" && local.Name != n.options.Name && found.Suspect == "" {
		return fmt.Errorf("the data folder belongs to %s, not to %s", local.Name, n.options.Name)
	}
	if local.Forked {
		return ErrForked
	}
	if n.identity.vouched, err = n.log.Vouched(); err != nil {
		return err
	}
	n.lineage = lineage{logID: local.LogId, epoch: local.Epoch}
	n.forks.load(local.ForkedFrom)
	n.outsiders.saved = local.Outsiders
	n.OnConfiguredPeers(n.options.Seeds)
	n.peers.JoinOnly(cmp.Or(local.Epoch, n.options.JoinEpoch))
	n.retention.Clock.Start(n.options.Now(), local.AgeClockUnixNano, n.log.Segments(), n.options.TimeOfDay())
	n.peers.Self.RaftID = local.RaftId
	n.judgeFolder(local, found, saved)
	if found.OnlyMoved {
		n.identity.movedID = cmp.Or(local.MovedId, local.RaftId)
	} else if found.Suspect == "" {
		n.identity.movedID = local.MovedId
	}
	if n.identity.tailCut = found.TailCut; found.TailCut {
		n.options.Log.Warn("the log's last write was damaged, and is cut off")
	}
	switch {
	case found.Suspect != "":
		n.options.Log.Warn("retiring this validator's Raft ID; it will rejoin as a learner", "why", found.Suspect)
		n.mint(true, math.MaxUint64)
	case local.RaftId == 0:
		n.mint(false, math.MaxUint64)
	}
	return nil
}

func (n *Node) local(id uint64) []byte {
	local, err := (&wire.Local{
		Name: n.options.Name, RaftId: id, MovedId: n.identity.movedID, Forked: n.identity.forked, WentBack: n.identity.wentBack,
		Run: n.peers.Self.Run, PreviousRun: n.previousRun, Start: n.peers.Self.Start,
		LogId: n.lineage.logID, Epoch: n.lineage.epoch, AgeClockUnixNano: n.retention.Clock.Save(n.options.Now()), ForkedFrom: n.forks.saved,
		Outsiders: n.outsiders.saved, Host: n.options.HostID, Strayed: n.identity.strayed,
	}).Encode()
	if err != nil {
		n.Fail(err)
	}
	return local
}

// saveLocal has the identity saved by the next sync, and begins one if none is on its way.
func (n *Node) saveLocal() {
	n.writer.SetLocal(n.local(n.peers.Self.RaftID))
	n.writer.Flush()
}

// onForgot acts on a peer's proof that the folder has gone back in time. Raft can
// mend any such log but that of a sole voter that was believed, and so may have committed alone.
func (n *Node) onForgot() {
	n.identity.forked = n.identity.forked || n.soleVoter() && n.proved()
	n.retire("a peer has seen it hold more than its folder does")
}

func (n *Node) retire(why string) { n.retireKeeping(why, math.MaxUint64) }

// retireKeeping gives up the Raft ID, and treats no entry after an index as committed.
func (n *Node) retireKeeping(why string, through uint64) {
	if n.peers.Self.RaftID != 0 {
		n.options.Log.Warn("retiring this validator's Raft ID; it will rejoin as a learner", "why", why)
		n.identity.movedID = 0
		n.mint(false, through)
	}
}

// mint makes a Raft ID, and says nothing to anyone until it is on disk. The log
// is kept: Raft reuses what matches the leader's.
func (n *Node) mint(suspect bool, committedThrough uint64) {
	n.on(unsettled)
	n.peers.Self.RaftID = 0
	n.peers.DropAll()
	n.identity.minted, n.identity.wantsIn, n.identity.relinked, n.identity.savedAt = true, false, false, time.Time{}

	id := wire.RaftID(n.options.Random.Uint64())
	n.peers.Self.Start = n.newStart(id).At(&wire.Mark{}) // it has promised nothing
	hard := n.writer.State()
	n.writer.SetLocal(n.local(id))
	n.writer.Save(hard.Term, 0, min(hard.Commit, committedThrough), func() {
		n.options.Marker.SetRun(n.peers.Self.Run)
		adopt := func() { n.peers.Self.RaftID = id }
		switch {
		case n.identity.forked:
			n.Fail(ErrForked)
		case suspect:
			n.writer.Alone(n.log.ClearSuspect, adopt)
		default:
			adopt()
		}
	})
}

// SaveCommit is for a host that is about to Close, and whose workers have ended. A forced
// recovery has clients undo all that the folder does not know to be committed.
func (n *Node) SaveCommit() (err error) {
	commit := n.applied.Index
	if n.writer.Idle() { // or else the log may hold entries that committed ones were about to replace
		commit = max(commit, n.writer.State().Commit)
	}
	if n.Err() == nil {
		err = n.log.AppendCommit(commit)
	}
	return err
}

// tendIdentity saves what no sync has carried, and follows the ID into and out of the roster.
func (n *Node) tendIdentity(now time.Time) {
	id, me := n.peers.Self.RaftID, &n.identity
	if id == 0 {
		return
	}
	if n.running() && n.membersUnsaved() {
		n.writer.Flush() // a restart must not forget who the voters are
	}
	if me.tailCut && n.running() && n.proved() {
		me.tailCut = false
		n.writer.Alone(n.log.ClearTailCut, nil)
	}
	handingOver := n.progress.electing() && n.knownLeader().Name != ""
	if now.Sub(me.savedAt) >= saveEvery && !handingOver {
		me.savedAt = now
		if n.retention.Clock.Unsaved(now) && n.log.Last().Position > n.log.Base().Position {
			n.writer.SetLocal(n.local(id))
		}
		n.writer.Flush()
	}
	member := n.peers.Roster().Member(n.options.Name)
	if member.Has(id) {
		if me.minted = false; me.movedID != 0 {
			// The folder must forget it at once, or a vouch would bring it back in this one's place.
			me.movedID = 0
			n.saveLocal()
		}
	} else if member != nil && !me.minted && n.rosterIsCurrent(now) {
		n.retire("the cluster no longer lists it")
		return
	}
	if n.returning(n.options.Name) && !me.relinked { // it must join with the certificate that its files hold now
		me.relinked = true
		n.peers.DropAll()
	}
	me.wantsIn = n.running() && me.minted
}

// rosterIsCurrent reports whether a majority is in reach, with a leader that has applied all earlier terms.
func (n *Node) rosterIsCurrent(now time.Time) bool {
	return n.running() && n.intactVoters(now) >= n.peers.Roster().Majority() && slices.ContainsFunc(n.peers.Members(now), leads)
}

func leads(p *peers.Peer) bool {
	return p.In(api.PhaseLeader) && p.Pulse.Applied.GetTerm() == p.Pulse.Term
}

// intactVoters counts the voters in reach under their own IDs, this one included.
func (n *Node) intactVoters(now time.Time) int {
	intact := len(n.peers.Voters(now))
	if n.votes() {
		intact++
	}
	return intact
}

func (n *Node) votes() bool { return n.peers.Votes(n.options.Name, n.peers.Self.RaftID) }
