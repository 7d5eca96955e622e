package leader

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/rank"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// View is what a leader knows at one moment.
type View struct {
	// Now measures durations, and TimeOfDay is the machine's clock.
	Now, TimeOfDay time.Time
	Name           string
	// Cluster is the applied state. Roster is the newest known, which may be a peer's.
	Cluster *wire.Cluster
	Roster  *wire.Roster
	// Peers holds those in reach, by name.
	Peers              []Peer
	Timeout, RoundTrip time.Duration

	// The indexes of its newest entries: in memory, on its disk, and applied.
	Last, Durable, Applied uint64
	// SyncDelay is its own disk's, as its pulses give it.
	SyncDelay time.Duration
	// Base is the index after which its log starts.
	Base uint64
	// Reads is the highest level of the log that it reads.
	Reads record.Level
	// HoldsLevel is set until it has run for long enough that nobody is likely to take it back to an older release.
	HoldsLevel bool
	// Certified is the dates of the certificate on a name's last link, and of its newest, in seconds, or zero.
	Certified func(name string) (linked, newest int64)
	// KeyHolders is what the log should list.
	KeyHolders *wire.KeyHolders

	Votes, Stopping, ShortOfSpace bool
	// MembersUnsaved is set while a restart would forget the last change of members.
	MembersUnsaved bool
	// Backlogged is set if followers commit faster than its disk or index can follow.
	Backlogged bool
	// WantsSlack is the part of the rate to give up for a voter that is behind.
	WantsSlack float64
	// Links counts its steady links to voters.
	Links int
	// HandedOver is set if the last leader gave it the lead. Moved is set if an operator asked for that, and has stated no preference since.
	HandedOver, Moved bool

	rank.Health
	rank.Speed
	Tenure
}

// Tenure is how the term has gone.
type Tenure struct {
	Length time.Duration
	// Sequencing is set once the first entry has been applied, and the log's level is in service.
	Sequencing bool
	// Unsettled is set while a write is known to wait for its receipt, and Drained once every ingress has said that none does.
	Unsettled, Drained bool
}

// Peer is a validator in reach.
type Peer struct {
	Name string
	*wire.Pulse
	// Voter is set if it runs under a voter's ID, and Current if it is keeping up.
	Voter, Current bool
	// Close is set if it is so little behind that a handover would hardly wait for it.
	Close bool
	// Match is how far its log is known to match the leader's.
	Match     uint64
	RoundTrip time.Duration
}

func (v *View) peer(name string) *Peer {
	if i := slices.IndexFunc(v.Peers, func(p Peer) bool { return p.Name == name }); i >= 0 {
		return &v.Peers[i]
	}
	return nil
}

// voters counts the voters in reach, other than the leader, that pass a test.
func (v *View) voters(test func(*Peer) bool) (count int) {
	for i := range v.Peers {
		if p := &v.Peers[i]; p.Voter && test(p) {
			count++
		}
	}
	return count
}

func anyone(*Peer) bool { return true }

func (v *View) leaving(name string) bool { return v.Roster.Member(name).GetLeaving() }

// stopReason is why no credit may be given, if there is a reason.
func (v *View) stopReason() api.Reason {
	hasRoom := func(p *Peer) bool { return p.TakesPart() && !p.ShortOfSpace }
	inReach, withRoom := v.voters((*Peer).TakesPart), v.voters(hasRoom)
	if v.Votes {
		inReach++
	}
	if v.Votes && !v.ShortOfSpace {
		withRoom++
	}
	// The room on a disk that hangs or crawls is of no more use than that on one out of reach.
	hung := v.voters(func(p *Peer) bool { return hasRoom(p) && RoomUnusable(p.syncDelay(), v.SyncDelay) })
	switch copies := state.Copies(v.Cluster, v.Roster, nil); {
	case state.AwaitsRejoins(v.Cluster), state.CommitsOnTooFew(v.Cluster) && inReach < copies:
		return api.CatchingUp
	case withRoom-hung < min(copies, inReach-hung):
		return api.NoSpace
	case v.Backlogged:
		return api.OverCapacity
	}
	return ""
}
