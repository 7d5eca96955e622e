// Package leader is a validator's duties while it leads one term: opening sessions
// for the sequencer, carrying out commands, changing members, and handing over.
//
// Each decision is a function of a View, which is a plain value.
package leader

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/rank"
	"github.com/weirlog/weir/internal/protocol/sequencer"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	decideEvery = 10 * time.Millisecond
	trimEvery   = 250 * time.Millisecond
)

// Raft is what a Leader asks of consensus.
type Raft interface {
	Term() uint64
	FirstOfTerm() uint64
	Established() bool
	Commit() uint64
	Matches() map[uint64]uint64
	Propose(data []byte) (index uint64, ok bool)
	ProposeConfChange(*raftpb.ConfChangeV2) (index uint64, ok bool)
	TransferTo(id uint64, urgent bool)
	Barrier(deadline time.Time, done func(ok bool))
	ConfirmLeader(deadline time.Time, done func(ok bool))
}

// Options is the validator around a Leader.
type Options struct {
	Name  string
	Raft  Raft
	State *state.State
	Log   *slog.Logger
	Send  func(peer string, lane wire.Lane, m *wire.Message)
	// Random must be unpredictable, since it keys the tickets.
	Random *rand.Rand
	Meter  *rank.Meter
	// Fail stops the validator.
	Fail func(error)
	// View describes the validator and its peers. The Leader fills in Tenure.
	View func(now time.Time) View
	// NewSequencer is called once. firstDelay is how long the term's first entry took to commit.
	NewSequencer func(now time.Time, firstDelay time.Duration) *sequencer.Sequencer
	// Inherited is the last that an earlier leader has sent, or nil.
	Inherited *wire.Sequences
	// TrimDue returns where retention would have the log start, if that has moved.
	TrimDue func(now time.Time) (through record.Mark, due bool)
	// SavedTrim is the index of the trim point in the validator's checkpoint.
	SavedTrim func() uint64
	// PreviewRetention answers the command of that name.
	PreviewRetention func(*api.RetentionChange) api.CommandResult
}

// Leader lasts for one term. It is driven by the validator's loop.
type Leader struct {
	options    Options
	term       uint64
	began      time.Time
	firstDelay time.Duration
	// awaitedDisksAt is when the first entry was last seen to be missing from a majority's disks, or its own.
	awaitedDisksAt time.Time

	// sequencer is nil until the term's first entry has been applied, which settles all
	// older terms and makes the ID index current. Sessions wait for it.
	sequencer *sequencer.Sequencer
	opens     []opener
	held      state.Held
	// heldThrough is the last entry that a majority of all validators hold.
	heldThrough uint64
	// promoting keeps new writes out of the log, from when a promotion waits for those before it until it is applied.
	promoting bool
	// commandsPauseEnds is when commands pass again, although it is still promoting.
	commandsPauseEnds time.Time

	decidedAt time.Time
	stop      api.Reason
	slack     float64

	handover      handover
	review        review
	commands      []command
	turns         []turn
	withheld      []withheld
	questions     []*question
	backupReports *rate.Limiter
	tickets       tickets
	latestTaken   uint64 // the highest serial that came back on a command for the log
	chosen        bool   // by an operator, while it led already
	lastMove      pastMove
	returns       returns
	leases        leases
	memberChange  uint64 // the index of the latest proposed
	levelChange   uint64 // likewise
	holdersChange uint64 // likewise
	trial         uint64 // the index of the empty entry that tries the disks for a removal, or zero
	trimAskedAt   time.Time
	idsAgedAt     time.Time
}

type opener struct {
	name    string
	session uint64
}

// New begins the term that Raft has just won.
func New(now time.Time, o Options) *Leader {
	return &Leader{
		options: o, term: o.Raft.Term(), began: now, awaitedDisksAt: now, idsAgedAt: now, returns: returns{},
		backupReports: rate.NewLimiter(backupReportsPerSecond, MaxBackupReports),
	}
}

// Term is the term that it leads.
func (l *Leader) Term() uint64 { return l.term }

// OnMessage takes a message from a member, or from the leader's own validator.
func (l *Leader) OnMessage(now time.Time, from string, m *wire.Message) {
	switch {
	case m.CommandRequest.GetCommand().GetShardUpdates() != nil && l.options.State.Cluster().Roster.Member(from) != nil:
		l.onShardUpdates(now, command{from: from, request: m.CommandRequest.Request, stored: m.CommandRequest.Command})
	case len(m.CommandRequest.GetCommand().GetIdLimits()) > 0:
		l.onBarRequest(now, from, m.CommandRequest)
	case m.CommandRequest.GetCommand().GetRaiseFloors() != nil:
		l.onFloorRequest(from, m.CommandRequest)
	case m.CommandRequest != nil:
		l.onRequest(now, from, m.CommandRequest)
	case m.Open != nil && m.Open.Term == l.term:
		l.forgetOpener(from)
		l.opens = append(l.opens, opener{from, m.Open.Session})
	case l.sequencer == nil:
	case m.Forward != nil:
		if m.Forward.Held.GetWrites() > 0 {
			l.options.Meter.OnWrites(now, from)
		}
		l.sequencer.OnForward(now, from, m.Forward)
	case m.Close != nil:
		l.sequencer.OnClose(from, m.Close.Session)
	case m.Pulse == nil && proto.Size(m) == 0: // the transport's word of a long message
		l.sequencer.OnTrickle(now, from)
	}
}

// OnLinkDown ends a peer's session.
func (l *Leader) OnLinkDown(peer string) {
	l.forgetOpener(peer)
	if l.sequencer != nil {
		l.sequencer.OnLinkDown(peer)
	}
}

func (l *Leader) forgetOpener(name string) {
	l.opens = slices.DeleteFunc(l.opens, func(o opener) bool { return o.name == name })
}

// Advance does all that is due, given the index that has been applied and the
// election timeout. It returns when it must next be called, or the zero time.
func (l *Leader) Advance(now time.Time, applied uint64, timeout time.Duration) (next time.Time) {
	raft := l.options.Raft
	if l.firstDelay == 0 && raft.Established() {
		l.firstDelay = now.Sub(l.began) + 1
	}
	established := applied >= raft.FirstOfTerm()
	if established && l.options.State.Level() < record.OldestLevelInService {
		l.raiseLevel(l.view(now), record.OldestLevelInService) // so that nothing new is judged by the rules of an older level
	} else if established && l.sequencer == nil {
		l.sequencer = l.options.NewSequencer(now, l.firstDelay)
		if left := l.options.Inherited; left.GetTerm()+1 == l.term {
			l.sequencer.Continue(now, left.GetCommitted())
		}
	}
	l.heldThrough = l.held.Advance(l.options.State.Cluster(), raft.Commit(), l.match)
	l.answerQuestions(now)
	l.answerWithheld()
	if now.Sub(l.decidedAt) >= decideEvery || l.justDrained() {
		l.decidedAt = now
		l.decide(l.view(now))
	}
	if l.sequencer == nil {
		return time.Time{}
	}
	for _, o := range l.opens {
		l.sequencer.OnOpen(now, o.name, o.session)
	}
	l.opens = nil
	l.proposeCommands(now)
	l.proposeShardUpdates(now)
	stop := l.stop
	if l.heldThrough < raft.FirstOfTerm() { // a retry would be answered from an older term's entry, which too few may hold
		stop = api.CatchingUp
	}
	return l.sequencer.Advance(now, sequencer.Situation{Commit: l.heldThrough, Applied: applied, Stop: stop, Pause: l.promoting || l.handover.asked(), Slack: l.slack, Timeout: timeout})
}

// match is how far a member's disk is known to hold the log.
func (l *Leader) match(m *wire.Member) uint64 {
	matches := l.options.Raft.Matches()
	return max(matches[m.Voter], matches[m.Learner])
}

func (l *Leader) view(now time.Time) *View {
	v := l.options.View(now)
	v.Moved = v.Moved || l.chosen
	v.Tenure = Tenure{Length: now.Sub(l.began), Drained: true}
	if s := l.sequencer; s != nil {
		v.Sequencing, v.Drained, v.CommitsStalled, v.LookupsFailing = true, s.Drained(), s.Stalled(now), s.LookupsFailing(now)
		v.Unsettled = s.Unsettled()
	} else {
		v.Unapplied = l.unapplied(now, v.Durable)
	}
	return &v
}

// unapplied is zero until the first entry is committed. It leaves out the wait for disks, which any successor would have too.
func (l *Leader) unapplied(now time.Time, durable uint64) time.Duration {
	raft := l.options.Raft
	if !raft.Established() {
		l.awaitedDisksAt = now
		return 0
	}
	if durable < raft.FirstOfTerm() {
		l.awaitedDisksAt = now
	}
	return max(now.Sub(l.awaitedDisksAt), 1)
}

func (l *Leader) decide(v *View) {
	l.watch(v)
	l.stop, l.slack = v.stopReason(), v.WantsSlack
	if l.handover.active() {
		l.stop, l.promoting = api.NoLeader, false
	} else if v.Sequencing {
		l.changeMembers(v)
		l.raiseLevel(v, v.levelDue())
		l.recordKeyHolders(v)
		l.ageIDs(v)
		l.trim(v)
	}
}

// trim moves the trim point as the retention asks, between the operators' commands.
func (l *Leader) trim(v *View) {
	if v.Cluster.RetainBytes == 0 && v.Cluster.RetainSeconds == 0 || v.Now.Sub(l.trimAskedAt) < trimEvery || len(l.commands) > 0 {
		return
	}
	l.trimAskedAt = v.Now
	if through, due := l.options.TrimDue(v.Now); due {
		l.commands = append(l.commands, command{from: l.options.Name, stored: &wire.Command{Trim: wire.MarkOf(through)}})
	}
}
