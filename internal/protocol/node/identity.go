package node

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const (
	saveNotesEvery = time.Second
	// stragglerWait is how long a starting validator waits for the notes of the
	// peers beyond a majority.
	stragglerWait = 300 * time.Millisecond
	// linkWait bounds its wait for links that are being made. With a round trip of 600 ms,
	// a link brings its first pulse after 2.7 s. A sole voter must be dialled, which takes longer.
	linkWait, soleLinkWait = 3 * time.Second, 4 * time.Second
)

// identity is the life of the Raft ID. An ID belongs to one life of one folder:
// a validator that may have forgotten something takes a new one, and joins as a
// learner.
type identity struct {
	// minted is set if the ID was made in this run. Only such an ID may join, since
	// an older one that the roster lacks may have voted before it was replaced.
	minted  bool
	wantsIn bool
	// checked is set once notes have been compared with a majority.
	checked    bool
	majorityAt time.Time
	savedAt    time.Time
	// movedID was retired only because the folder had moved.
	movedID uint64
	// forked is set if the folder has gone back to when it held the only vote.
	forked bool
	// doubt is set from when a garbled tail is cut off the log until a leader has made up for it.
	doubt bool
}

func (n *Node) loadIdentity(found logstore.Recovery) error {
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
	n.lineage = lineage{local.LogId, local.Epoch}
	n.peers.JoinOnly(cmp.Or(local.Epoch, n.options.JoinEpoch))
	n.retention.Clock.Start(n.options.Now(), local.AgeClockUnixNano, n.log.Segments(), n.options.TimeOfDay())
	n.peers.Notes.Restore(local.Notes)
	n.peers.Self.RaftID = local.RaftId
	if found.OnlyMoved {
		n.identity.movedID = cmp.Or(local.MovedId, local.RaftId)
	} else if found.Suspect == "" {
		n.identity.movedID = local.MovedId
	}
	if n.identity.doubt = found.Doubt; found.Doubt {
		n.options.Log.Warn("the log's last write was damaged, and is cut off; until this validator has caught up, its vote counts only if all voters agree")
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
		Name: n.options.Name, RaftId: id, MovedId: n.identity.movedID, Forked: n.identity.forked, Notes: n.peers.Notes.All(),
		LogId: n.lineage.logID, Epoch: n.lineage.epoch, AgeClockUnixNano: n.retention.Clock.Save(n.options.Now()),
	}).Encode()
	if err != nil {
		n.Fail(err)
	}
	n.peers.Notes.Changed = false
	return local
}

// onForgot acts on a peer's proof that the folder has gone back in time. Raft can
// mend any such log but a sole voter's, which commits without asking anyone.
func (n *Node) onForgot() {
	n.identity.forked = n.identity.forked || slices.Equal(n.State.Cluster().GetConf().GetVoters(), []uint64{n.peers.Self.RaftID})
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
	n.stopRaft()
	n.peers.Self.RaftID = 0
	n.peers.DropAll()
	n.recall.warnedBy = nil // of the ID that is given up
	n.identity = identity{minted: true, movedID: n.identity.movedID, forked: n.identity.forked, doubt: n.identity.doubt}

	id := wire.RaftID(n.options.Random.Uint64())
	hard := n.writer.State()
	n.writer.SetLocal(n.local(id))
	n.writer.Save(hard.Term, 0, min(hard.Commit, committedThrough), func() {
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
	if n.Err() == nil {
		err = n.log.AppendCommit(n.applied.Index)
	}
	return err
}

// tendIdentity saves the notes, and follows the ID into and out of the roster.
func (n *Node) tendIdentity(now time.Time) {
	id, me := n.peers.Self.RaftID, &n.identity
	if id == 0 {
		return
	}
	if n.running() && n.membersUnsaved() {
		n.writer.Flush() // a restart must not forget who the voters are
	}
	if me.doubt && n.running() && !n.raft.InDoubt() {
		me.doubt = false
		n.writer.Alone(n.log.ClearDoubt, nil)
	}
	if now.Sub(me.savedAt) >= saveNotesEvery {
		me.savedAt = now
		if n.retention.Clock.Unsaved(now) && n.log.Last().Position > n.log.Base().Position {
			n.writer.SetLocal(n.local(id))
		}
		n.writer.Flush()
		if n.peers.Notes.Changed {
			n.writer.SetLocal(n.local(id))
		}
	}
	member := n.peers.Roster().Member(n.options.Name)
	if member.Has(id) {
		if me.minted = false; me.movedID != 0 {
			// The folder must forget it at once, or a vouch would bring it back in this one's place.
			me.movedID = 0
			n.writer.SetLocal(n.local(id))
			n.writer.Flush()
		}
	} else if me.checked && member != nil && !me.minted {
		n.retire("the cluster no longer lists it")
		return
	}
	me.wantsIn = me.checked && me.minted
}

// checkNotes reports whether the validator may speak in Raft: it has compared
// notes with enough intact voters to make a majority, and briefly waited for the rest.
func (n *Node) checkNotes(now time.Time) bool {
	me, roster := &n.identity, n.peers.Roster()
	if me.checked {
		return true
	}
	if n.heedWarnings() {
		return false
	}
	intact := n.intactVoters(now)
	if intact < roster.Majority() {
		me.majorityAt = time.Time{}
		return false
	}
	if me.majorityAt.IsZero() || n.expectsNotes(now) {
		me.majorityAt = now
	}
	// A sole voter always waits: after a rollback, its roster lacks today's voters.
	heardAll := intact == roster.Voters() && intact > 1
	me.checked = me.minted || heardAll || now.Sub(me.majorityAt) >= stragglerWait
	return me.checked
}

// expectsNotes reports whether a peer may be running, and be too far away to have been heard yet.
func (n *Node) expectsNotes(now time.Time) bool {
	o, sole, waited := &n.options, n.soleVoter(), now.Sub(n.openedAt)
	if waited > soleLinkWait || waited > linkWait && !sole {
		return false
	}
	unheard := func(p *peers.Peer) bool { return !p.Trusted() && p.Distrust == "" && !n.wasRemoved(p.Name) }
	return slices.ContainsFunc(n.peers.Linked(), unheard) || o.Linking != nil && (o.Linking() || sole && o.AwaitsCallers())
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
