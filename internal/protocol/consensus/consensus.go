// Package consensus runs Raft for one validator: it owns the Raft node, its view
// of the log, the queue to the disk, the election timer and read indexes, with
// the guards that the library leaves to its caller.
package consensus

import (
	"encoding/binary"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/rank"
	"github.com/weirlog/weir/internal/protocol/spread"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	heartbeatsPerTimeout = 10
	maxMessageBytes      = 1 << 20
	maxInflightMessages  = 4096
	maxInflightBytes     = 16 << 20
	maxApplyBytes        = 4 << 20
	// MaxUnappliedBytes bounds memory while applying is held up.
	MaxUnappliedBytes = 64 << 20
)

// Machine is what committed entries are applied to.
type Machine interface {
	// CanApply reports whether the machine is ready for the entries through an index.
	// Until it is, Prepare shows it all that have committed, again and again.
	CanApply(index uint64) bool
	Prepare(committed iter.Seq[*raftpb.Entry])
	// Apply returns the change that an entry makes to Raft's configuration, if any.
	Apply(e *raftpb.Entry) *raftpb.ConfChangeV2
	// Roll is nil unless a unanimous election is both needed and possible.
	Roll(now time.Time) *Roll
	// SetStart changes this validator's start, and saves that with the next change on disk.
	SetStart(*wire.Start)
	// EntryNaming returns the data of an entry that admits the starts on a roll.
	EntryNaming(*Roll) []byte
	// EpochDue reports whether the applied state asks for a lossless epoch.
	EpochDue() bool
}

// Options starts a Raft. The Writer must be idle.
type Options struct {
	Writer  *Writer
	Peers   *peers.Table
	Meter   *rank.Meter
	Machine Machine
	Random  *rand.Rand
	Log     *slog.Logger
	// LightRate is that of spread.New.
	LightRate float64

	Conf    *raftpb.ConfState
	Applied record.Mark
	// Tail is the entries after Applied. Any in the log beyond it are ignored.
	Tail []*raftpb.Entry
	// Starts is those that the applied entries have admitted.
	Starts []*wire.Start
	// Recoveries is how each epoch began, through the entry at StateIndex.
	Recoveries []*wire.Recovery
	StateIndex uint64
}

// Raft is one life of a Raft node. It is driven by the validator's loop.
type Raft struct {
	Options
	id      uint64
	node    *raft.RawNode
	storage *storage
	spread  *spread.Layer

	role         raft.StateType
	term, leader uint64
	vote, commit uint64
	last         record.Mark // the newest entry, durable or not; without its position
	resignedTerm uint64
	// firstOfTerm is the index of the entry with which this node began to lead.
	firstOfTerm uint64
	toApply     []*raftpb.Message

	candidacy Candidacy

	// acknowledged is the most that a follower has told a leader that it holds, or will once that is stored, and in which term.
	acknowledged record.Mark
	// sentAfter is the term of the last append with entries to each follower, and the index before them.
	sentAfter map[uint64]record.Mark

	election election
	campaign campaign
	proofs   proofs
	epochs   epochs
	silences silences
	shunning shunning
	reads    reads
}

// Start makes the Raft node. The durable term and vote are the Writer's.
func Start(o Options) (*Raft, error) {
	w, now := o.Writer, o.Writer.now()
	hard := w.State()
	r := &Raft{Options: o, id: o.Peers.Self.RaftID, term: hard.Term, commit: o.Applied.Index, last: o.Applied}
	r.sentAfter = map[uint64]record.Mark{}
	r.storage = &storage{
		log: w.log, host: w.host, conf: o.Conf,
		hard: &raftpb.HardState{Term: new(hard.Term), Vote: new(hard.Vote), Commit: new(o.Applied.Index)},
		base: w.log.Base(), last: o.Applied.Index,
		terms: slices.DeleteFunc(w.log.Terms(), func(m record.Mark) bool { return m.Index > o.Applied.Index }),
	}
	r.storage.add(o.Tail)
	r.proofs = proofs{named: map[uint64]*wire.Start{}, admitting: map[uint64]*wire.Start{}}
	r.NoteStarts(o.Starts)
	r.epochs = epochsOf(o.Peers.Self.Epoch, o.Recoveries)
	r.noteEntries(o.Tail)
	r.Tail = nil
	r.spread = spread.New(o.Peers, spreadLog{r}, o.LightRate)
	r.spread.OnLeaderChange(r.term)

	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: r.storage, Applied: o.Applied.Index, Logger: raftLogger{o.Log},
		ElectionTick: heartbeatsPerTimeout, HeartbeatTick: 1,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		return nil, err
	}
	w.onDurable = r.onDurable
	r.noteVoters(o.Conf)
	r.reads.life = binary.LittleEndian.AppendUint64(nil, r.Random.Uint64())
	r.silences.note(now, r.Peers.Timeout()/silenceMargin)
	r.election.turnsFrom = now.Add(r.Peers.Timeout() / 4) // a leader's heartbeat may be on its way
	r.Barrier(time.Time{}, func(ok bool) { r.reads.caughtUp = ok })
	return r, nil
}

// Stop ends the Raft node. What it queued for the disk is still written.
func (r *Raft) Stop() {
	r.Writer.onDurable = nil
	r.reads.failAll()
}

// Leading reports whether this node leads its term.
func (r *Raft) Leading() bool { return r.role == raft.StateLeader }

// Established reports whether it leads, and has committed an entry in its term.
func (r *Raft) Established() bool { return r.Leading() && r.commit >= r.firstOfTerm }

// FirstOfTerm is the index of a leader's first entry.
func (r *Raft) FirstOfTerm() uint64 { return r.firstOfTerm }

// Term is the current term.
func (r *Raft) Term() uint64 { return r.term }

// ResignedTerm is the last term in which this node stopped leading.
func (r *Raft) ResignedTerm() uint64 { return r.resignedTerm }

// Leader is the leader's Raft ID, or zero.
func (r *Raft) Leader() uint64 { return r.leader }

// Commit is the commit index.
func (r *Raft) Commit() uint64 { return r.commit }

// Last is the index and term of the newest entry.
func (r *Raft) Last() record.Mark { return r.last }

// Durable is the index of the newest entry on disk.
func (r *Raft) Durable() uint64 { return r.storage.last }

// Holds reports whether the entry at a mark is on disk.
func (r *Raft) Holds(m record.Mark) bool {
	term, err := r.storage.Term(m.Index)
	return err == nil && term == m.Term
}

// Contradicts reports whether the entry on disk at a mark's index is of another term.
func (r *Raft) Contradicts(m record.Mark) bool {
	term, err := r.storage.Term(m.Index)
	return err == nil && term != m.Term
}

// Trimmed moves the start of the log.
func (r *Raft) Trimmed(base record.Mark) { r.storage.base = base }

// Matches returns how far each node's log is known to match a leader's.
func (r *Raft) Matches() map[uint64]uint64 {
	matches := map[uint64]uint64{}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matches[id] = p.Match })
	return matches
}

// UncommittedWrites counts the records on disk past the commit index.
func (r *Raft) UncommittedWrites() (writes int64) {
	for _, e := range slices.Backward(r.storage.recent) {
		if e.GetIndex() <= r.commit {
			break
		}
		if d, err := record.Describe(e); err == nil { // the log store has refused any other
			writes += int64(d.Count)
		}
	}
	return writes
}

// Propose appends an entry and returns its index, unless Raft drops it. The data must never change.
func (r *Raft) Propose(data []byte) (index uint64, ok bool) {
	// Raft would copy the data, and needs its size only to pace its own appends.
	return r.proposed(func() error { return r.node.Propose(nil) }, data)
}

// ProposeConfChange is Propose for a change of members. While another is
// pending, Raft appends an empty entry in its place.
func (r *Raft) ProposeConfChange(change *raftpb.ConfChangeV2) (index uint64, ok bool) {
	return r.proposed(func() error { return r.node.ProposeConfChange(change) }, nil)
}

// proposed fills in the new entry's data, unless that is nil.
func (r *Raft) proposed(propose func() error, data []byte) (index uint64, ok bool) {
	if !r.Leading() || propose() != nil {
		return 0, false
	}
	ready := r.node.Ready()
	if data != nil {
		ready.Entries[len(ready.Entries)-1].Data = data
	}
	r.handle(ready)
	return r.last.Index, true
}

// TransferTo asks a voter to take over, once it has stored the whole log. If that is urgent, it need
// only have received the log, and stores its new term in the same sync. Should its disk then hang, there is no way back.
func (r *Raft) TransferTo(id uint64, urgent bool) {
	r.node.TransferLeader(id)
	if p := r.Peers.WithID(id); urgent && p != nil && p.Pulse.Term == r.term && wire.CompareEnds(p.Pulse.Last(), r.last) == 0 && r.Matches()[id] < r.last.Index {
		r.deliver(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.id), To: &id, Term: new(r.term)})
	}
}

// Advance does all that is due: it sends, writes and applies.
func (r *Raft) Advance(now time.Time, candidacy Candidacy) {
	r.candidacy = candidacy
	r.drainReady()
	r.spread.Advance(now)
	r.keepTime(now)
	r.nameStarts()
	r.reads.advance(now, r)
	r.drainReady()
}

func (r *Raft) drainReady() {
	for {
		for r.node.HasReady() {
			r.handle(r.node.Ready())
		}
		if len(r.toApply) == 0 {
			return
		}
		if next := r.toApply[0].GetEntries(); !r.Machine.CanApply(next[len(next)-1].GetIndex()) {
			r.Machine.Prepare(r.unapplied)
			return
		}
		r.apply(r.toApply[0])
		r.toApply = slices.Delete(r.toApply, 0, 1)
	}
}

func (r *Raft) unapplied(yield func(*raftpb.Entry) bool) {
	for _, m := range r.toApply {
		for _, e := range m.GetEntries() {
			if !yield(e) {
				return
			}
		}
	}
}

func (r *Raft) handle(ready raft.Ready) {
	r.noteState(ready.HardState, ready.SoftState, ready.Entries)
	r.noteEntries(ready.Entries)
	r.reads.onIndexes(ready.ReadStates)

	// Raft sends a request for votes before the candidate's own term is on disk.
	// After a power loss it could then win the same term twice, with different
	// entries. So those requests wait for the sync, as responses do.
	var afterSync []*raftpb.Message
	var write *raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			write = m
		case raftpb.MsgStorageApply:
			r.toApply = append(r.toApply, m)
		case raftpb.MsgVote:
			afterSync = append(afterSync, m)
		default:
			r.deliver(m)
		}
	}
	if write == nil {
		return // a campaign always changes the term, so no request is waiting
	}
	r.spreadEntries(ready.Entries, write.GetResponses())
	for _, m := range write.GetResponses() {
		if m.GetType() == raftpb.MsgPreVoteResp {
			r.deliver(m) // it promises nothing, so need not queue behind the data
		} else {
			afterSync = append(afterSync, m)
		}
	}
	r.Writer.append(write, afterSync)
}

func (r *Raft) noteState(hard *raftpb.HardState, soft *raft.SoftState, entries []*raftpb.Entry) {
	wasLeading, oldTerm, oldLeader := r.Leading(), r.term, r.leader
	if hard != nil {
		r.term, r.vote, r.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if soft != nil {
		r.role, r.leader = soft.RaftState, soft.Lead
	}
	stillLeads := wasLeading && r.Leading() && r.term == oldTerm
	if wasLeading && !stillLeads {
		r.resignedTerm = oldTerm
		if r.shunnedIn(oldTerm) {
			r.Meter.Rest(r.Writer.now(), true)
		}
		clear(r.proofs.admitting)
	}
	if r.role == raft.StateCandidate && r.campaign.roll != nil {
		r.giveUpProof()
	}
	if r.Leading() && !stillLeads {
		first := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() == r.term })
		r.firstOfTerm = entries[first].GetIndex()
		if roll := r.campaign.roll; roll != nil {
			roll.Lossless = roll.NewEpoch == nil && r.epochDue()
			r.admitRoll(roll, entries[first])
		} else if r.epochDue() {
			entries[first].Data = r.Machine.EntryNaming(&Roll{Lossless: true})
		}
	}
	if r.term != oldTerm || r.leader != oldLeader {
		r.spread.OnLeaderChange(r.term)
		r.onLeaderChange(r.Writer.now(), r.term != oldTerm)
	}
}

func (r *Raft) onDurable(entries []*raftpb.Entry, responses []*raftpb.Message) {
	r.storage.add(entries)
	if slices.ContainsFunc(responses, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVote }) {
		r.awaitVotes(r.Writer.now()) // a slow candidate's own sync may have used up the election's time
	}
	for _, m := range responses {
		r.deliver(m)
	}
}

func (r *Raft) apply(m *raftpb.Message) {
	for _, e := range m.GetEntries() {
		if change := r.Machine.Apply(e); change != nil {
			if r.Leading() {
				r.spread.Advance(r.Writer.now()) // so that one which is removed hears of that
			}
			r.noteVoters(r.node.ApplyConfChange(change))
		}
		r.Applied.Index = e.GetIndex()
	}
	r.storage.markApplied(m.GetEntries())
	for _, response := range m.GetResponses() {
		r.deliver(response)
	}
	r.reads.onApplied(r.Applied.Index)
}

func (r *Raft) noteVoters(conf *raftpb.ConfState) {
	r.Writer.handoff.proves.Store(slices.Equal(conf.GetVoters(), []uint64{r.id}))
}

// give hands Raft a message that has passed every guard. Raft fails only at a response from a node that is not a member.
func (r *Raft) give(m *raftpb.Message) {
	if !grantsVote(m) {
		_ = r.node.Step(m)
		return
	}
	for _, vote := range r.countable(m) {
		_ = r.node.Step(vote)
	}
}

func (r *Raft) deliver(m *raftpb.Message) {
	if m.GetTo() == r.id {
		r.give(m)
		return
	}
	switch peer := r.Peers.WithID(m.GetTo()); {
	case peer == nil:
	case m.GetType() == raftpb.MsgHeartbeat && r.Voided(peer) != nil:
		// Its commit index rests on what another host acknowledged, and this one would believe it.
	case m.GetType() == raftpb.MsgApp:
		r.sendAppend(peer, m)
	case m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() && r.Writer.Stalled() > maxSyncWait && peer.SyncDelay() <= maxSyncWait:
		// No vote could follow it, and each term that it began would put off a candidate that can win.
		// A candidate whose own disk is as stalled asks for no votes meanwhile, so it puts off nobody.
	case m.GetType() == raftpb.MsgPreVote, m.GetType() == raftpb.MsgVote:
		r.askForVote(peer, m)
	default:
		r.Peers.Send(peer.Name, wire.Control, &wire.Message{Raft: m})
	}
}

// UnappliedBytes is the size of the entries held in memory until they are
// written and applied.
func (r *Raft) UnappliedBytes() int { return r.storage.unappliedBytes() + r.Writer.queuedBytes }
