// Package voting decides which disks count. Allows says what one validator may do, and Decide which election may be held.
// Both are pure functions, which the node and test/model call alike. That model finds the loss that follows from leaving a clause out.
//
// A validator that starts without its marker may be on a snapshot of its disk, and so may have
// forgotten votes and entries. Its wire.Start then goes through three stages:
//
//  1. Unadmitted. It acknowledges nothing, heartbeats included, and takes no part in an ordinary election.
//  2. Admitted. A leader has committed, without it, a new entry that names this start, or has won
//     a unanimous election that named it. It follows that leader and later ones.
//  3. Proved. Its disk holds that entry, and so all that it could have forgotten.
//
// A vote in a unanimous election takes a start back to the first stage.
package voting

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Disk is what a validator knows of its own folder.
type Disk struct {
	Start *wire.Start
	// Last is the end of the log on disk.
	Last record.Mark
	Term uint64
}

// Act is something that a validator does as a voter.
type Act uint8

const (
	// Stand is to campaign, or to count a vote for itself.
	Stand Act = iota + 1
	// Vote is to answer a candidate.
	Vote
	// Follow is to answer a leader's entries or heartbeat.
	Follow
	// BeAdmitted is to take a leader's word that an entry names its start.
	BeAdmitted
	// Listen is to take any other message of Raft's.
	Listen
)

// Request is an act, and what asks for it.
type Request struct {
	Act Act
	// Term is that of the leader to Follow.
	Term uint64
	// Unanimous is the kind of election in which to Stand or to Vote.
	Unanimous bool
	// Start is the ID that a unanimous candidate, or an admission, has named for this validator.
	Start uint64
	// Entry is the one that admits it.
	Entry record.Mark
	// From is the start of the peer that asks, and Latest the last that the log names for its Raft ID. Either may be nil.
	From, Latest *wire.Start
}

// Allows reports whether a validator may act on a disk.
func Allows(d *Disk, r *Request) bool {
	if r.Latest.Voids(r.From) {
		return false // the peer runs on a former host's marker
	}
	proved := d.Start.ProvedBy(d.Last)
	switch r.Act {
	case Stand:
		return r.Unanimous || proved
	case Vote:
		return r.Unanimous && r.Start == d.Start.Id || !r.Unanimous && proved
	case Follow:
		// To the leader of an earlier term, Raft only says that it is deposed.
		return r.Term < d.Term || d.Start.Admitted() && r.Term >= d.Start.Entry.Term
	case BeAdmitted:
		// An admission of an earlier term is void, since this start may have voted since.
		return !proved && r.Start == d.Start.Id && r.Entry.Term >= d.Term && wire.CompareEnds(r.Entry, d.Start.Entry.Value()) > 0
	case Listen:
		return d.Start.Admitted()
	}
	return false
}
