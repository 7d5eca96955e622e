package main

import "math/bits"

const (
	maxVoters  = 5
	maxEntries = 5
	maxTerm    = 7
	maxBoots   = 6
)

// set has a bit for each voter.
type set uint8

func (s set) has(voter int) bool { return s>>voter&1 != 0 }
func (s set) with(voter int) set { return s | 1<<voter }
func (s set) size() int          { return bits.OnesCount8(uint8(s)) }

// configuration has a second half only if it is joint.
type configuration [2]set

func (c configuration) voters() set { return c[0] | c[1] }

func (c configuration) isQuorum(s set) bool {
	return 2*(s&c[0]).size() > c[0].size() && (c[1] == 0 || 2*(s&c[1]).size() > c[1].size())
}

// All that follows is made of single bytes, so that a state can be hashed as it lies in memory.

type entry struct {
	term uint8
	// changes is set if it brings the next configuration, and elects if it begins a unanimous term.
	changes, elects bool
	// names has the start that it admits for each voter, or zero.
	names [maxVoters]uint8
}

// end is an entry's term and index, in the order in which elections compare logs.
type end uint8

func endAt(term, index uint8) end { return end(term<<4 | index) }
func (e end) term() uint8         { return uint8(e >> 4) }

type disk struct {
	term, length uint8
	voted        bool
	// strayed is set from a move to another host until it is proved.
	strayed bool
	// configuration counts the changes that it knows to be committed.
	configuration uint8
	// start counts from 1. admittedAt is zero while it is unadmitted.
	start      uint8
	admittedAt end
	log        [maxEntries]entry
}

func (d *disk) end() end {
	if d.length == 0 {
		return 0
	}
	return endAt(d.log[d.length-1].term, d.length)
}

// changesThrough counts the changes of members among the first entries.
func (d *disk) changesThrough(length uint8) (count uint8) {
	for _, e := range d.log[:length] {
		if e.changes {
			count++
		}
	}
	return count
}

func (d *disk) cut(length uint8) {
	clear(d.log[length:])
	d.length = length
}

// append relies on a leader proposing no change until the one before has committed.
func (d *disk) append(e entry) {
	if e.changes {
		d.configuration = d.changesThrough(d.length)
	}
	d.log[d.length] = e
	d.length++
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// memory is what a restart forgets.
type memory struct {
	role   role
	commit uint8
	// roll is empty in an ordinary campaign. named is the start that it has named for each on it.
	roll, stuckOnes, granted set
	named                    [maxVoters]uint8
	match                    [maxVoters]uint8
}

// trouble keeps a voter's Raft from running.
type trouble uint8

const (
	none trouble = iota
	// stuck cannot read its log back, until it is mended.
	stuck
	// replaced has had its name taken by an empty folder, with a new Raft ID.
	replaced
	// copied runs on a whole copy of its folder, with a new Raft ID. That is no old disk.
	copied
)

// hasNewID reports whether another Raft ID runs under the voter's name.
func (t trouble) hasNewID() bool { return t == replaced || t == copied }

type voter struct {
	// old is set from when it loses data until it is proved again.
	old     bool
	trouble trouble
	disk
	memory
}

func (v *voter) see(term uint8) {
	if term > v.term {
		v.term, v.voted, v.memory = term, false, memory{}
	}
}

type state struct {
	voters [maxVoters]voter
	// kept is the one snapshot, of the voter in keptOf. withMarker is set if its host has not been used since.
	kept       disk
	keptOf     set
	withMarker bool
	// believed is the voters that run on a former host's marker.
	believed set

	// committed is the true log, and committedIn the term in which each of its entries first committed.
	committed   disk
	committedIn [maxEntries]uint8
	// won has a bit for each term.
	won, boots uint8
	broken     violation
}

type violation uint8

const (
	twoLeaders violation = iota + 1
	leaderLacksEntry
	commitsDiffer
)

func (v violation) Error() string {
	return [...]string{twoLeaders: "two leaders in one term", leaderLacksEntry: "a leader lacks a committed entry", commitsDiffer: "two entries committed at one index"}[v]
}
