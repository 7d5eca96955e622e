package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// attendance is who could take part in a unanimous election at one moment.
type attendance struct {
	conf [2][]uint64 // the voters, and during a change the outgoing ones
	// present is the voters in reach under their own Raft IDs, this one included.
	present []*wire.Start
	// proved is the IDs of those that are. lost is the IDs that are known to have lost data: their
	// validators run under new ones, or say so.
	proved, lost []uint64
	// missing names the validators that are out of reach, or have yet to read their logs, and any voter's strangers.
	// voteless names the members of that kind that have no vote, whether or not they are waited for.
	missing, voteless []string
	// ahead names a validator whose state holds an entry which this one's log lacks.
	ahead string
	// bereft names a validator that knows, from its marker or the archive, of a commit which this one's log lacks.
	bereft string
	// sole is set if no other validator could contradict this one's disk.
	sole bool
	// longest is the end of the best log among those present.
	longest record.Mark
	// archived is the latest end that any of them has found in its archive.
	archived record.Mark
	census   consensus.Census
}

// takeAttendance goes by the members that have been applied, as Raft does. Raft must be running.
func (n *Node) takeAttendance(now time.Time) attendance {
	cluster := n.State.Cluster()
	counted := state.Counted(cluster, cluster.Roster, nil)
	a := attendance{conf: [2][]uint64{cluster.Conf.GetVoters(), cluster.Conf.GetVotersOutgoing()}, sole: counted == 1, archived: n.archiveEnd.furthest}
	a.lost = slices.DeleteFunc(slices.Clone(a.conf[1]), func(id uint64) bool { return slices.Contains(a.conf[0], id) })
	own := &wire.Pulse{
		Phase: string(n.reportedPhase()), RaftId: n.peers.Self.RaftID, Start: n.peers.Self.Start, Unproved: !n.proved(),
		LostData: n.lostData(), Fetched: n.fetched(), LostCommit: n.lostCommit(), Strangers: n.silentStrangers(), Successors: n.successors(),
		Term: n.raft.Term(), LastIndex: n.raft.Last().Index, LastTerm: n.raft.Last().Term,
	}
	var strangers, successors []string
	outsiders := slices.Clone(n.outsiders.saved)
	for _, m := range cluster.Roster.Members {
		pulse := own
		if p := n.peers.Named(m.Name); n.peers.Reachable(now, p) && n.raft.Voided(p) == nil {
			pulse = p.Pulse
		} else if m.Name != n.options.Name {
			pulse = nil
		}
		if n.lacksStateOf(pulse) {
			a.ahead = m.Name
		}
		if wire.CompareEnds(pulse.GetLostCommit().Value(), n.raft.Last()) > 0 {
			a.bereft = m.Name
		}
		if end := pulse.GetArchived().Value(); wire.CompareEnds(end, a.archived) > 0 {
			a.archived = end
		}
		a.census.Note(0, pulse.GetApplied().Value(), pulse.GetFetched().Value(), pulse.GetLostCommit().Value())
		strangers, outsiders = append(strangers, pulse.GetStrangers()...), append(outsiders, pulse.GetOutsiders()...)
		successors = append(successors, pulse.GetSuccessors()...)
		// One that has yet to rejoin after a recovery may have done so, in a time that this disk has forgotten.
		if state.Counted(cluster, cluster.Roster, m) < counted {
			a.add(m, pulse)
		} else if pulse.GetPhase() == "" || readsItsLog(pulse) {
			a.voteless = append(a.voteless, m.Name)
		}
	}
	// The index of newer members says too little, since a tail of an old term may reach past it.
	for _, p := range n.peers.Members(now) {
		if n.isStranger(p.Name) && n.lacksStateOf(p.Pulse) {
			a.ahead = p.Name
		}
	}
	slices.Sort(strangers)
	strangers = slices.DeleteFunc(slices.Compact(strangers), func(name string) bool { return !n.isStranger(name) || !n.isSilent(name) })
	a.missing = append(a.missing, n.awaitedAmong(strangers, outsiders, successors, &a)...)
	return a
}

// lacksStateOf reports whether a peer's state holds an entry which this validator's log lacks.
func (n *Node) lacksStateOf(pulse *wire.Pulse) bool {
	return wire.CompareEnds(pulse.GetApplied().Value(), n.raft.Last()) > 0 || wire.CompareEnds(pulse.GetFetched().Value(), n.raft.Last()) > 0
}

func (n *Node) everListed(name string) bool {
	cluster := n.State.Cluster()
	return cluster.GetRoster().Member(name) != nil || slices.Contains(cluster.GetRemoved(), name)
}

func (a *attendance) add(m *wire.Member, pulse *wire.Pulse) {
	phase := api.Phase(pulse.GetPhase()) // none if it is out of reach, or takes this validator for one that was removed
	runs := phase != "" && phase != api.PhaseRecovering && phase != api.PhaseEmpty
	// Until it has read its log back, a new ID may yet turn out to be a voter's, in a time that this disk has forgotten.
	replaced := runs && m.Voter != 0 && pulse.RaftId != m.Voter
	lost := replaced || pulse.GetLostData()
	if lost {
		a.lost = append(a.lost, m.Voter)
	}
	switch {
	case !runs && !lost:
		a.missing = append(a.missing, m.Name)
	case runs && pulse.RaftId == m.Voter:
		// Release 0.4.0 has no starts, and votes whichever is named.
		a.present = append(a.present, cmp.Or(pulse.Start, &wire.Start{RaftId: m.Voter, Id: pulse.Run | 1}).At(nil))
		if wire.CompareEnds(pulse.Last(), a.longest) > 0 {
			a.longest = pulse.Last()
		}
		if a.census.Note(pulse.Term, pulse.Last()); !pulse.Unproved {
			a.proved = append(a.proved, m.Voter)
		}
	}
}

// lostData is true of a log with a damaged end, and of a folder that the peers have failed to mend, which only a leader can
// replace. It is true of a folder that has gone back too, once that can vote, so that the others wait for what it does hold.
func (n *Node) lostData() bool {
	return n.identity.tailCut || n.identity.wentBack && n.running() || !n.stuckSince.IsZero() && n.tickedAt.Sub(n.stuckSince) > repairPatience
}

func (n *Node) noteStuck(now time.Time) {
	if n.stuckSince = cmp.Or(n.stuckSince, now); n.running() || n.reachesBase() && n.replay.blockedAt == 0 || len(n.peers.Members(now)) == 0 {
		n.stuckSince = time.Time{}
	}
}

func isMajority(ids, voters []uint64) bool {
	others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return slices.Contains(ids, id) })
	return 2*len(others) < len(voters)
}

func (a *attendance) isQuorum(ids []uint64) bool {
	return isMajority(ids, a.conf[0]) && (len(a.conf[1]) == 0 || isMajority(ids, a.conf[1]))
}

func (a *attendance) archiveHoldsMore() bool { return wire.CompareEnds(a.archived, a.longest) > 0 }

// needsAll reports whether the proved voters are too few for an ordinary election.
func (a *attendance) needsAll() bool { return !a.isQuorum(a.proved) }

// enoughPresent reports whether those present could commit, once they had a leader.
func (a *attendance) enoughPresent() bool {
	var ids []uint64
	for _, start := range a.present {
		ids = append(ids, start.RaftId)
	}
	return a.isQuorum(ids)
}

// mostHaveLost reports whether every copy of some write may be gone.
func (a *attendance) mostHaveLost() bool {
	return !a.sole && (isMajority(a.lost, a.conf[0]) || isMajority(a.lost, a.conf[1]))
}

func (m machine) Roll(now time.Time) *consensus.Roll {
	a := m.takeAttendance(now)
	// Raft lets an outgoing ID stand, though another has taken its name's place on the roll.
	onRoll := slices.ContainsFunc(a.present, func(s *wire.Start) bool { return s.RaftId == m.peers.Self.RaftID })
	if !onRoll || !a.needsAll() || !a.enoughPresent() || a.mostHaveLost() || a.ahead != "" || m.peers.Roster().GetIndex() > m.raft.Last().Index {
		return nil
	}
	if len(a.missing) == 0 && a.bereft == "" && (!a.sole || m.trustsDisk()) {
		if m.awaitsArchive(now, archiveWait) {
			return nil
		}
		return &consensus.Roll{Starts: a.present}
	}
	if v := m.vouchedWithout(now, a.missing); v != nil && m.State.Level() >= record.Level4 {
		// The validator that took the vouch may not know of this archive.
		if !v.DropArchived && (m.vouchAwaitsArchive(now) || a.archiveHoldsMore()) {
			return nil
		}
		return &consensus.Roll{Starts: a.present, NewEpoch: v.Rights}
	}
	return nil
}

// awaitedForProof says why unproved disks keep the cluster from electing a leader, if they
// do, and names the validators that it waits for. A sole voter names itself.
func (n *Node) awaitedForProof(now time.Time) (why string, awaited []string) {
	if !n.running() || n.raft.Leader() != 0 {
		return "", nil
	}
	a := n.takeAttendance(now)
	goOn := n.vouchAdvice(now, &a)
	strangers := slices.DeleteFunc(slices.Clone(a.missing), func(name string) bool { return !n.isStranger(name) })
	longest := wire.CompareEnds(n.raft.Last(), a.longest) >= 0
	if a.sole {
		awaited = []string{n.options.Name}
	}
	var old []string
	for _, p := range n.peers.Voters(now) {
		if p.Pulse.Start == nil {
			old = append(old, p.Name)
		}
	}
	switch {
	case !a.needsAll() || !a.enoughPresent():
		return "", nil
	case a.mostHaveLost():
		return "a majority of the voters have lost data or gone back to old folders, so a write may be lost, and they wait for `weir recover`", nil
	case a.ahead != "" && longest:
		return a.ahead + " knows of committed entries that no voter in reach holds; start the rest, or see `weir recover`", a.missing
	case slices.ContainsFunc(n.ForkedFrom(), func(name string) bool { return slices.Contains(a.missing, name) }):
		return fmt.Sprintf("too few voters have proved their disks, and the log has forked from that of %s, whose writes may be the newer. To keep this branch and give up that one, %s",
			strings.Join(n.ForkedFrom(), ", "), goOn), a.missing
	case len(strangers) > 0:
		return fmt.Sprintf("too few voters have proved their disks, and their folders may be from before %s joined, since a configuration lists that under `peers`; missing: %s. "+
			"If it is no member, take it out of each `peers`. To go on without that, %s", strings.Join(strangers, ", "), strings.Join(a.missing, ", "), goOn), a.missing
	case slices.ContainsFunc(a.voteless, func(name string) bool { return slices.Contains(a.missing, name) }):
		return fmt.Sprintf("too few voters have proved their disks, and their folders may be from before %s got votes; missing: %s. Start those, even with empty folders. To go on without that, %s",
			strings.Join(a.voteless, ", "), strings.Join(a.missing, ", "), goOn), a.missing
	case len(a.missing) > 0:
		return fmt.Sprintf("only %d of %d voters have proved their disks, so the cluster waits for every one; missing: %s. To go on without that, %s",
			len(a.proved), len(a.conf[0]), strings.Join(a.missing, ", "), goOn), a.missing
	case a.bereft != "" && longest:
		return a.bereft + " knows from its marker or the archive that entries have committed which no voter holds; bring back the newest folders, or see `weir restore`. To go on without those, " + goOn, awaited
	case len(old) > 0:
		return "too few voters have proved their disks, so they compare their logs before they elect a leader; if that lasts, upgrade " + strings.Join(old, ", ") + " now", old
	case a.sole && !n.trustsDisk():
		return "it is the only voter, and nothing shows that its disk is not an old snapshot. To go on, " + goOn, awaited
	}
	return "", nil
}
