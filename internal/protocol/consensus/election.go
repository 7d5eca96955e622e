package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/rank"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// Voters wait for one another's pulses, then campaign in the order of their
	// ranks, so that one campaign usually settles it.
	settleTime = 5 * time.Millisecond
	turnTime   = 40 * time.Millisecond

	leastPatience   = 120 * time.Millisecond
	silenceMargin   = 2
	silenceHalfLife = 10 * time.Second

	// These count doublings.
	maxBackoff, maxSyncBackoff = 3, 10
	// maxSyncWait is how long a disk may stall, and its validator still grant pre-votes.
	maxSyncWait = 5 * time.Second
)

// Candidacy is how willing a validator is to lead.
type Candidacy struct {
	// Unfit makes it the last to campaign. Abstaining stops it altogether.
	Unfit, Abstaining bool
	// Outlived has it resign, and stand only in a unanimous election.
	Outlived bool
}

// election is the election timer. Raft's own is never run on a follower: it
// cannot be seeded, and knows nothing of closed links or slow disks.
type election struct {
	heardLeader time.Time
	beatAt      time.Time
	unfitAt     time.Time // when this validator was last unfit

	// turnsFrom is when the first voter may campaign.
	turnsFrom time.Time
	syncs     syncWait  // the part of that wait which is for the disks
	askedAt   time.Time // when this validator first asked for a pre-vote
	yielded   bool      // to a pre-vote, since the last campaign
	terms     int       // that have begun without a leader
	rivals    rivals
}

// syncWait is time that was allowed for a count of syncs, each of a delay.
type syncWait struct {
	count float64
	delay time.Duration
}

// shortenSyncWait keeps a stall's wait from outlasting the stall.
func (r *Raft) shortenSyncWait(now time.Time) {
	e := &r.election
	if e.syncs.count == 0 || !now.Before(e.turnsFrom) {
		e.syncs = syncWait{}
	} else if delay := r.syncDelay(now); delay < e.syncs.delay {
		e.turnsFrom = later(now, e.turnsFrom.Add(-time.Duration(e.syncs.count*float64(e.syncs.delay-delay))))
		e.syncs.delay = delay
	}
}

func (r *Raft) keepTime(now time.Time) {
	e, timeout := &r.election, r.Peers.Timeout()
	r.watchLeader(now)
	r.retryLostVote(now)
	r.shortenSyncWait(now)
	if r.candidacy.Unfit {
		e.unfitAt = now
	} else {
		// Until the others hear that it is fit again, they leave it no turn, and it would split their vote.
		e.turnsFrom = later(e.turnsFrom, e.unfitAt.Add(2*r.turnLength()))
	}
	switch {
	case r.Leading() && r.candidacy.Outlived, r.Established() && r.epochDue():
		r.followIn(r.term + 1)
	case r.Leading():
		if now.Sub(e.beatAt) >= timeout/heartbeatsPerTimeout {
			e.beatAt = now
			r.node.Tick()
		}
	case r.leader != raft.None:
		leader := r.Peers.WithID(r.leader)
		if leader == nil || leader.Pulse.ResignedTerm >= r.term || r.shuns(now, r.term) || now.Sub(e.heardLeader) > r.patience(now) {
			r.silences.note(now, now.Sub(e.heardLeader)) // if that was a mistake, it is not made again
			_ = r.node.ForgetLeader()                    // it cannot fail on a follower
		}
	case !now.Before(e.turnsFrom) && r.mayCampaign():
		r.campaignInTurn(now)
	}
}

func (r *Raft) campaignInTurn(now time.Time) {
	switch e, roll := &r.election, r.Machine.Roll(now); {
	case !r.allows(voting.Request{Act: voting.Stand, Unanimous: roll != nil}), roll == nil && r.candidacy.Outlived:
		e.turnsFrom = now.Add(settleTime) // so that the turns begin when the last voter comes
	case !now.Before(e.turnsFrom.Add(r.turn(now, roll != nil))):
		if roll != nil && roll.Term > r.term {
			r.followIn(roll.Term)
		}
		if roll != nil && roll.NewEpoch != nil || r.epochDue() {
			r.passUnknownTerms()
		}
		_ = r.node.Campaign() // it cannot fail
		// Raft may have declined, and still be counting the votes of the last.
		if e.yielded = false; r.node.BasicStatus().RaftState == raft.StatePreCandidate {
			r.campaign, e.askedAt = campaign{roll: roll}, cmp.Or(e.askedAt, now)
		}
		e.turnsFrom = now.Add(r.jitter(2 * r.turnLength()))
	}
}

// HandedOver reports whether this validator last campaigned at a leader's request.
func (r *Raft) HandedOver() bool { return r.campaign.handedOver }

// mayCampaign leaves it to Raft to know whether this node is a voter.
func (r *Raft) mayCampaign() bool {
	ownVotePending := r.role == raft.StateCandidate && !r.Writer.Idle()
	return !r.candidacy.Abstaining && !ownVotePending
}

func (r *Raft) turnLength() time.Duration { return turnTime + 2*r.Peers.RoundTrip() }

// turn is how long this node lets others try first. Those whose logs can win go by their rank, and the rest after them.
func (r *Raft) turn(now time.Time, unanimous bool) (wait time.Duration) {
	if r.candidacy.Unfit {
		wait = r.Peers.Timeout()
	}
	own := rank.Standing{Name: r.Peers.Self.Name, Unfit: r.candidacy.Unfit, Speed: r.Meter.Speed()}
	field, logs := []rank.Standing{own}, map[string]record.Mark{own.Name: r.last}
	for _, p := range r.Peers.Voters(now) {
		if p.Overdue(now) { // it has probably gone with the leader
			continue
		}
		logs[p.Name] = p.Pulse.Last()
		if p.In(api.PhaseFollower) && p.Pulse.CanLead || unanimous && p.In(api.PhaseUnproved) {
			standing := rank.Of(p.Name, p.Pulse)
			standing.Links = 0 // they have yet to agree on who has gone
			field = append(field, standing)
		}
	}
	needed := min(r.Peers.Roster().Majority(), len(logs))
	if unanimous {
		needed = len(logs)
	}
	votes := func(s rank.Standing) (count int) {
		for _, log := range logs {
			if wire.CompareEnds(logs[s.Name], log) >= 0 {
				count++
			}
		}
		return min(count, needed)
	}
	ranking := rank.New(r.Peers.Roster(), field)
	for _, s := range field {
		byRank, _ := ranking.Compare(s, own)
		if !s.Unfit && cmp.Or(votes(own)-votes(s), byRank, wire.CompareEnds(r.last, logs[s.Name]), cmp.Compare(s.Name, own.Name)) < 0 {
			wait += r.turnLength()
		}
	}
	return wait
}

func (r *Raft) hearLeader(now time.Time, m *raftpb.Message) {
	if e := &r.election; m.GetTerm() >= r.term {
		if r.leader != raft.None {
			r.silences.note(now, now.Sub(e.heardLeader))
		}
		e.heardLeader = now
	}
}

// patience is how long a leader may be silent. One that has long been heard every few
// milliseconds is given up well before the timeout, which is for the worst of hosts and networks.
func (r *Raft) patience(now time.Time) time.Duration {
	// A far leader has a longer timeout than this validator, and so sends fewer heartbeats.
	farther := max(r.roundTripTo(r.leader)-r.Peers.RoundTrip(), 0)
	return farther + min(r.Peers.Timeout(), leastPatience+4*r.Peers.RoundTrip()+silenceMargin*r.silences.longest(now))
}

// silences remembers the longest gap between a leader's messages, and lets it fade.
type silences struct {
	length time.Duration
	at     time.Time
}

func (s *silences) longest(now time.Time) time.Duration {
	return time.Duration(float64(s.length) * math.Exp2(-now.Sub(s.at).Seconds()/silenceHalfLife.Seconds()))
}

func (s *silences) note(now time.Time, length time.Duration) {
	if length > s.longest(now) {
		s.length, s.at = length, now
	}
}

// hearCandidate gives way, once, to a pre-vote that this node would grant.
func (r *Raft) hearCandidate(now time.Time, from *peers.Peer, m *raftpb.Message) {
	e := &r.election
	logs := cmp.Or(cmp.Compare(m.GetLogTerm(), r.last.Term), cmp.Compare(m.GetIndex(), r.last.Index))
	if r.leader != raft.None || logs < 0 {
		return
	}
	if logs > 0 || from.Name < r.Peers.Self.Name {
		e.rivals.outrankedAt = now
	}
	if !e.yielded {
		e.yielded = true
		r.awaitVotes(now)
	}
}

// awaitVotes puts the next campaign off until requests that leave now can have been answered.
func (r *Raft) awaitVotes(now time.Time) {
	e, delay := &r.election, r.syncDelay(now)
	if until := now.Add(r.turnLength() + 2*delay); until.After(e.turnsFrom) {
		e.turnsFrom, e.syncs = until, syncWait{2, delay}
	}
}

func (r *Raft) onLeaderChange(now time.Time, newTerm bool) {
	e := &r.election
	switch {
	case r.leader != raft.None:
		*e = election{heardLeader: now, beatAt: now}
		r.shunning = shunning{leader: r.leader, term: r.term}
	case newTerm:
		// An election is under way. It takes a sync at the candidate and one at the voters.
		// That part is not doubled, or a stall's wait would outlast the stall by minutes.
		// The vote must also reach the candidate, however far that is, and its first entry come back.
		delay := r.syncDelay(now)
		least := (r.Peers.Timeout()/2)<<min(e.terms, maxBackoff) + 3*delay
		wait := r.jitter(least)
		e.turnsFrom, e.syncs = now.Add(r.roundTripTo(r.vote)+wait), syncWait{3 * float64(wait) / float64(least), delay}
		e.terms++
		e.rivals = rivals{}
	default:
		e.turnsFrom, e.syncs = now.Add(settleTime+r.Peers.RoundTrip()), syncWait{}
	}
	r.reads.onLeaderChange()
}

// syncDelay is how long the disk is taking of the last voter whose vote is needed: the one that completes a majority
// of those that take part, or the slowest of all if those are too few. A voter in reach of this one may yet be of no
// use to the candidate, so as terms keep failing it doubles, up to the slowest.
func (r *Raft) syncDelay(now time.Time) time.Duration {
	var delays []time.Duration
	slowest := r.Writer.Delay()
	if r.Proved() {
		delays = append(delays, slowest)
	}
	for _, p := range r.Peers.Voters(now) {
		if slowest = max(slowest, p.SyncDelay()+p.RoundTrip/2); p.Pulse.TakesPart() {
			delays = append(delays, p.SyncDelay())
		}
	}
	needed := slowest
	if majority := r.Peers.Roster().Majority(); len(delays) >= majority {
		slices.Sort(delays)
		needed = delays[majority-1]
	}
	if failed := r.election.terms - maxBackoff; failed > 0 {
		return max(needed, min(slowest, r.Peers.Timeout()<<min(failed, maxSyncBackoff)))
	}
	return needed
}

func (r *Raft) jitter(wait time.Duration) time.Duration {
	return wait + time.Duration(r.Random.Int64N(int64(wait)/2+1))
}

// Woke excuses the leader's silence during a pause of this process.
func (r *Raft) Woke(now time.Time, pause time.Duration) {
	r.election.heardLeader = peers.Excuse(r.election.heardLeader, now, pause)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
