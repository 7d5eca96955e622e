package voting

// While the proved voters are no majority, a leader needs the vote of every voter. A committed entry is on a
// majority, and only a minority may have forgotten it, so some voter refuses any candidate that lacks it.

import "slices"

// Presence is how a member can take part in a unanimous election.
type Presence uint8

const (
	// Away is out of reach, or has yet to read its log.
	Away Presence = iota
	// Running has read its log, under its voter's Raft ID.
	Running
	// Stuck has that ID, and cannot read its log back. It votes for any candidate, only so as to give up its
	// proof. Otherwise it could later count, and not know that the election has voided a former host's marker.
	Stuck
	// Excused has given that ID up for good, or has had none since a recovery.
	Excused
)

// Seat is a voter, or a validator that has yet to rejoin after a recovery.
type Seat struct {
	Name string
	// ID is the Raft ID that the roster lists for its vote, or zero.
	ID       uint64
	Presence Presence
	// Proved is set only if it is Running. Lost is set if it is known to have lost data.
	Proved, Lost bool
	// Strayed is set if its folder has come from another host since it was last proved.
	Strayed bool
	// Longer is set if it is Excused only for being a copy, and its log ends after the candidate's.
	// It is no old disk, so it may be all that is left of a majority that acknowledged those entries.
	Longer bool
}

// replaced reports whether another folder runs in the place of the one that has the vote.
func (s Seat) replaced() bool { return s.Presence == Excused && s.ID != 0 }

// OnRoll reports whether a unanimous election needs its vote.
func (s Seat) OnRoll() bool { return s.Presence == Running || s.Presence == Stuck }

// Absentee is out of reach, and has no vote as far as the folders know. It may have got one in a time that they have forgotten.
type Absentee struct {
	Name string
	// Stranger is set if only a configuration lists it, and Removed if the log once did.
	Stranger, Removed bool
	// Outsider is set if a voter has seen, while the cluster worked, that this stranger was no member.
	Outsider bool
	// Successor is set if a configuration lists it, and lacks one of the voters.
	Successor bool
}

// Attendance is what a candidate knows at one moment.
type Attendance struct {
	Candidate uint64
	// Outgoing is empty unless a change of members is half done.
	Voters, Outgoing []uint64
	Seats            []Seat
	Absentees        []Absentee
	// Promoting is set if the candidate's log gives a vote in an entry that it has not applied.
	Promoting bool
	// Ahead names a validator whose state holds an entry which the candidate's log lacks.
	Ahead string
	// Bereft names a validator that knows, from its marker or the archive, of a commit which that log lacks.
	Bereft string
	// TrustsDisk is set if a sole voter may take its own word.
	TrustsDisk bool
}

// Verdict is the election that may be held, or why none may.
type Verdict uint8

const (
	// Ordinary needs a majority of proved voters, and there is one.
	Ordinary Verdict = iota
	// Unanimous needs the vote of each seat that is OnRoll.
	Unanimous
	// TooFew are running to commit anything.
	TooFew
	// MostHaveLost means that every copy of some write may be gone.
	MostHaveLost
	// OtherCandidate must stand, since this one lacks committed entries, or its name's seat.
	OtherCandidate
	// NeedsVouch is Unanimous if an operator does without the Missing, and the winner begins an epoch.
	NeedsVouch
)

// Decide says which election a candidate may hold.
func Decide(a *Attendance) Verdict {
	switch {
	case a.isQuorum(func(s Seat) bool { return s.Proved }):
		return Ordinary
	case !a.isQuorum(func(s Seat) bool { return s.Presence == Running }):
		return TooFew
	case !a.Sole() && (a.MostVotersLost() || a.mostOutgoingLost()):
		return MostHaveLost
	case a.Ahead != "" || a.seat(a.Candidate).Presence != Running:
		return OtherCandidate
	case len(a.Missing()) > 0 || a.Bereft != "" || a.Sole() && !a.TrustsDisk:
		return NeedsVouch
	}
	return Unanimous
}

// Sole reports whether no other validator could contradict the candidate's disk.
func (a *Attendance) Sole() bool { return len(a.Seats) == 1 }

// MostVotersLost reports whether a majority of the Voters are known to have lost data.
func (a *Attendance) MostVotersLost() bool {
	return isMajority(a.Voters, func(id uint64) bool { return a.seat(id).Lost })
}

func (a *Attendance) mostOutgoingLost() bool {
	return isMajority(a.Outgoing, func(id uint64) bool { return a.seat(id).Lost || !slices.Contains(a.Voters, id) })
}

// Missing names those that a unanimous election waits for.
func (a *Attendance) Missing() (names []string) {
	rivalled := a.FormerHostsCouldGoOn()
	for _, s := range a.Seats {
		if s.Presence == Away || s.Longer || rivalled && s.replaced() {
			names = append(names, s.Name)
		}
	}
	all := a.mayHaveGrown()
	unexplained := slices.ContainsFunc(a.Absentees, func(b Absentee) bool { return b.Stranger && !b.Outsider })
	for _, b := range a.Absentees {
		if all || unexplained && b.Stranger {
			names = append(names, b.Name)
		}
	}
	return names
}

// FormerHostsCouldGoOn reports whether an election without the replaced voters could leave a majority of proofs standing.
// Their first folders may be intact, and would never hear that it has voided the markers which the others have left behind.
func (a *Attendance) FormerHostsCouldGoOn() bool {
	return slices.ContainsFunc(a.Seats, Seat.replaced) && a.isQuorum(func(s Seat) bool { return s.replaced() || s.Strayed })
}

// mayHaveGrown reports whether the absentees could have got votes, with a minority of old disks then hiding that.
// It takes a majority of the listed voters to forget it, so those must be a minority beside the absentees. That count
// assumes that no listed voter has left since, or holds a promotion that it has not applied, so any sign of that is enough.
func (a *Attendance) mayHaveGrown() bool {
	anyLost := slices.ContainsFunc(a.Seats, func(s Seat) bool { return s.Lost }) ||
		slices.ContainsFunc(a.Outgoing, func(id uint64) bool { return !slices.Contains(a.Voters, id) })
	// A removed name that was left in the configuration is no sign of a newcomer.
	replaced := slices.ContainsFunc(a.Absentees, func(b Absentee) bool { return b.Successor || anyLost && !b.Removed })
	voters := len(a.Voters)
	return replaced || a.Promoting || 2*(voters/2+1) < voters+len(a.Absentees)
}

// seat is zero for an outgoing ID, whose name another has taken.
func (a *Attendance) seat(id uint64) Seat {
	for _, s := range a.Seats {
		if s.ID == id {
			return s
		}
	}
	return Seat{}
}

func (a *Attendance) isQuorum(counts func(Seat) bool) bool {
	has := func(id uint64) bool { return counts(a.seat(id)) }
	return isMajority(a.Voters, has) && (len(a.Outgoing) == 0 || isMajority(a.Outgoing, has))
}

func isMajority(voters []uint64, has func(uint64) bool) bool {
	count := 0
	for _, id := range voters {
		if has(id) {
			count++
		}
	}
	return 2*count > len(voters)
}
