package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/storage/record"
)

// attendance is the facts for voting.Decide, and what a candidate needs besides.
type attendance struct {
	voting.Attendance
	roll consensus.Roll
	// longest is the end of the best log among those that run.
	longest record.Mark
	// archived is the latest end that any of them has found in its archive.
	archived record.Mark
	// copies has the ends of the logs that have lost their votes only by being copied, by name.
	copies map[string]record.Mark
	// vouched counts the voters that run on copies by an operator's word.
	vouched int
	// copiesNeedVouch is set if only those keep the cluster waiting, as if it were Bereft.
	copiesNeedVouch bool
}

// mostAreCopies means that nothing shows the log to be whole. The copies may be old ones, so their election must begin an epoch.
func (a *attendance) mostAreCopies() bool { return 2*a.vouched > len(a.Voters) }

// takeAttendance goes by the members that have been applied, as Raft does. Raft must be running.
func (n *Node) takeAttendance(now time.Time) *attendance {
	cluster := n.State.Cluster()
	a := &attendance{archived: n.archiveEnd.furthest, copies: map[string]record.Mark{}, Attendance: voting.Attendance{
		Candidate: n.peers.Self.RaftID, Voters: cluster.Conf.GetVoters(), Outgoing: cluster.Conf.GetVotersOutgoing(),
		Promoting: n.raft.PromotesAfter(n.State.Index()), TrustsDisk: n.trustsDisk(),
	}}
	own := &wire.Pulse{
		Phase: string(n.reportedPhase()), RaftId: n.peers.Self.RaftID, Start: n.peers.Self.Start, Unproved: !n.proved(),
		LostData: n.lostData(), Fetched: n.fetched(), LostCommit: n.lostCommit(), Strangers: n.silentStrangers(), Successors: n.successors(),
		LastIndex: n.raft.Last().Index, LastTerm: n.raft.Last().Term, Outsiders: n.outsiders.saved,
		MovedId: n.identity.movedID, Strayed: n.identity.strayed, Vouched: n.identity.vouched,
	}
	var pulses []*wire.Pulse
	var voteless []string
	counted := state.Counted(cluster, cluster.Roster, nil)
	for _, m := range cluster.Roster.Members {
		pulse := own
		if p := n.peers.Named(m.Name); n.peers.Reachable(now, p) && n.raft.Voided(p) == nil {
			pulse = p.Pulse
		} else if m.Name != n.options.Name {
			pulse = nil
		}
		if pulses = append(pulses, pulse); n.lacksStateOf(pulse) {
			a.Ahead = m.Name
		}
		if wire.CompareEnds(pulse.GetLostCommit().Value(), n.raft.Last()) > 0 {
			a.Bereft = m.Name
		}
		if end := pulse.GetArchived().Value(); wire.CompareEnds(end, a.archived) > 0 {
			a.archived = end
		}
		// One that has yet to rejoin after a recovery may have done so, in a time that this disk has forgotten.
		if state.Counted(cluster, cluster.Roster, m) < counted {
			a.add(seatOf(m, pulse), pulse)
		} else if pulse.GetPhase() == "" || readsItsLog(pulse) {
			voteless = append(voteless, m.Name)
		}
	}
	// The index of newer members says too little, since a tail of an old term may reach past it.
	for _, p := range n.peers.Members(now) {
		if n.isStranger(p.Name) && n.lacksStateOf(p.Pulse) {
			a.Ahead = p.Name
		}
	}
	a.Absentees = n.absentees(pulses, voteless)
	// The release before knows of no epoch that keeps the rights.
	if a.copiesNeedVouch = a.Bereft == "" && a.mostAreCopies() && n.State.Level() < record.Level6; a.copiesNeedVouch {
		a.Bereft = "a move"
	}
	best := n.raft.Last()
	if !n.votes() { // it only describes another's election
		best = a.longest
	}
	for i, s := range a.Seats {
		a.Seats[i].Longer = wire.CompareEnds(a.copies[s.Name], best) > 0
	}
	return a
}

// lacksStateOf reports whether a peer's state holds an entry which this validator's log lacks.
func (n *Node) lacksStateOf(pulse *wire.Pulse) bool {
	return wire.CompareEnds(pulse.GetApplied().Value(), n.raft.Last()) > 0 || wire.CompareEnds(pulse.GetFetched().Value(), n.raft.Last()) > 0
}

// seatOf takes a nil pulse for a member that is out of reach.
func seatOf(m *wire.Member, pulse *wire.Pulse) voting.Seat {
	phase := api.Phase(pulse.GetPhase()) // none if it takes this validator for one that was removed
	runs := phase != "" && phase != api.PhaseRecovering && phase != api.PhaseEmpty
	seat := voting.Seat{Name: m.Name, ID: m.Voter, Presence: voting.Excused, Lost: pulse.GetLostData(), Strayed: pulse.GetStrayed()}
	switch {
	case !runs && !seat.Lost:
		// Until it has read its log back, a new ID may yet turn out to be a voter's, in a time that this disk has forgotten.
		seat.Presence = voting.Away
	case pulse.RaftId != m.Voter:
		seat.Lost = seat.Lost || m.Voter != 0
	case runs:
		seat.Presence, seat.Proved = voting.Running, !pulse.Unproved
	case pulse.Reads() >= record.Level6: // the release before answers no candidate while it is stuck
		seat.Presence = voting.Stuck
	}
	return seat
}

func (a *attendance) add(seat voting.Seat, pulse *wire.Pulse) {
	if a.Seats = append(a.Seats, seat); seat.OnRoll() {
		a.roll.Starts = append(a.roll.Starts, pulse.Start.At(nil))
	}
	if seat.Presence == voting.Stuck {
		a.roll.Stuck = append(a.roll.Stuck, seat.ID)
	}
	if seat.Presence == voting.Running && wire.CompareEnds(pulse.Last(), a.longest) > 0 {
		a.longest = pulse.Last()
	}
	if seat.Presence == voting.Excused && seat.ID != 0 && pulse.MovedId == seat.ID && !pulse.LostData {
		a.copies[seat.Name], a.roll.Term = pulse.Last(), max(a.roll.Term, pulse.Term)
	}
	if seat.OnRoll() && pulse.Vouched {
		a.vouched++
	}
}

// named lists the seats of a kind.
func (a *attendance) named(is func(voting.Seat) bool) (names []string) {
	for _, s := range a.Seats {
		if is(s) {
			names = append(names, s.Name)
		}
	}
	return names
}

// survivesEmptying reports whether an election would follow if those that are away came back with empty folders.
func (a *attendance) survivesEmptying() bool {
	emptied := a.Attendance
	emptied.Seats = slices.Clone(a.Seats)
	for i, s := range emptied.Seats {
		if s.Presence == voting.Away {
			emptied.Seats[i].Presence, emptied.Seats[i].Lost = voting.Excused, s.ID != 0
		}
	}
	emptied.Ahead = "" // another may stand
	return voting.Decide(&emptied) == voting.Unanimous
}

func (a *attendance) archiveHoldsMore() bool { return wire.CompareEnds(a.archived, a.longest) > 0 }

func (m machine) Roll(now time.Time) *consensus.Roll {
	if m.peers.Roster().GetIndex() > m.raft.Last().Index {
		return nil
	}
	a := m.takeAttendance(now)
	if m.outlived(now) {
		a.distrustAll()
	}
	switch verdict := voting.Decide(&a.Attendance); {
	case verdict == voting.Unanimous && !m.awaitsArchive(now, archiveWait):
		if a.mostAreCopies() {
			a.roll.NewEpoch = &wire.Rights{Kept: true}
		}
		return &a.roll
	case verdict == voting.NeedsVouch && m.leaseWait(now) == 0:
		// The validator that took the vouch may not know of this archive.
		if v := m.vouchedWithout(now, a.Missing()); v != nil && (v.DropArchived || !m.vouchAwaitsArchive(now) && !a.archiveHoldsMore()) {
			a.roll.NewEpoch, a.roll.After = v.Rights, v.After
			return &a.roll
		}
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
	verdict, missing, goOn := voting.Decide(&a.Attendance), a.Missing(), n.vouchAdvice(now, a)
	var strangers, voteless []string
	for _, b := range a.Absentees {
		if slices.Contains(missing, b.Name) && b.Stranger {
			strangers = append(strangers, b.Name)
		} else if slices.Contains(missing, b.Name) {
			voteless = append(voteless, b.Name)
		}
	}
	longer := a.named(func(s voting.Seat) bool { return s.Longer })
	if copies := a.named(func(s voting.Seat) bool { return a.copies[s.Name].Index != 0 && slices.Contains(missing, s.Name) }); len(copies) > 0 {
		goOn = fmt.Sprintf("stop %s, run `weir vouch` there with no --without, and start again, if no other copy of the folder is in use. That loses nothing. Failing that, %s",
			strings.Join(copies, ", "), goOn)
	}
	longest := wire.CompareEnds(n.raft.Last(), a.longest) >= 0
	if a.Sole() {
		awaited = []string{n.options.Name}
	}
	switch {
	case verdict == voting.Ordinary || verdict == voting.TooFew:
		return "", nil
	case verdict == voting.MostHaveLost:
		return "a majority of the voters have lost data or gone back to old folders, so a write may be lost, and they wait for `weir recover`", nil
	case a.Ahead != "" && longest:
		return a.Ahead + " knows of committed entries that no voter in reach holds; start the rest, or see `weir recover`", missing
	case slices.ContainsFunc(n.ForkedFrom(), func(name string) bool { return slices.Contains(missing, name) }):
		return fmt.Sprintf("too few voters have proved their disks, and the log has forked from that of %s, whose writes may be the newer. To keep this branch and give up that one, %s",
			strings.Join(n.ForkedFrom(), ", "), goOn), missing
	case len(strangers) > 0:
		return fmt.Sprintf("too few voters have proved their disks, and their folders may be from before %s joined, since a configuration lists that under `peers`; missing: %s. "+
			"If it is no member, take it out of each `peers`. To go on without that, %s", strings.Join(strangers, ", "), strings.Join(missing, ", "), goOn), missing
	case len(voteless) > 0:
		return fmt.Sprintf("too few voters have proved their disks, and their folders may be from before %s got votes; missing: %s. Start those, even with empty folders. To go on without that, %s",
			strings.Join(voteless, ", "), strings.Join(missing, ", "), goOn), missing
	case len(longer) > 0:
		return fmt.Sprintf("too few voters have proved their disks, and the copied folder of %s holds entries that this one lacks. To go on, %s",
			strings.Join(longer, ", "), goOn), missing
	case a.FormerHostsCouldGoOn():
		return fmt.Sprintf("too few voters have proved their disks, and the folder of %s has changed hosts, so the cluster waits for the folders that have the votes of %s. To go on, %s",
			strings.Join(a.named(func(s voting.Seat) bool { return s.Strayed && s.OnRoll() }), ", "), strings.Join(missing, ", "), goOn), missing
	case len(missing) > 0:
		if a.survivesEmptying() {
			goOn = "start each that will not return with an empty folder, on any host, which keeps the epoch, the tokens and the keys. Failing that, " + goOn
		}
		proved := slices.DeleteFunc(slices.Clone(a.Seats), func(s voting.Seat) bool { return !s.Proved })
		return fmt.Sprintf("only %d of %d voters have proved their disks, so the cluster waits for every one; missing: %s. To go on without that, %s",
			len(proved), len(a.Voters), strings.Join(missing, ", "), goOn), missing
	case a.copiesNeedVouch:
		return "a majority of the voters run on moved folders from before the upgrade was complete, and nothing shows that those are the newest. To go on, " + goOn, awaited
	case a.Bereft != "" && longest:
		return a.Bereft + " knows from its marker or the archive that entries have committed which no voter holds; bring back the newest folders, or see `weir restore`. To go on without those, " + goOn, awaited
	case a.Sole() && !a.TrustsDisk:
		if wait := n.leaseWait(now); wait > 0 {
			goOn += fmt.Sprintf(". It takes effect only in %d s, when no former host can go on any more", wait/time.Second+1)
		}
		if n.markerLapsed {
			return fmt.Sprintf("it is the only voter and was stopped for over %v, so a copy of its folder may have gone on elsewhere. To go on, %s", marker.Lease, goOn), awaited
		}
		return "it is the only voter, and nothing shows that its disk is not an old snapshot. To go on, " + goOn, awaited
	}
	return "", nil
}
