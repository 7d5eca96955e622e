package leader

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/rank"
)

// RoomUnusable reports whether a disk is too slow for its room to count. No write waits over 5 s, but a disk that works, with syncs
// of 2 s, can show more in a rush. So up to 20 s it must also be far slower than the leader's, whose delay is zero if unknown.
func RoomUnusable(delay, leaders time.Duration) bool {
	return delay > 20*time.Second || leaders > 0 && delay > max(5*time.Second, 10*leaders)
}

// healthy reports whether commits can count on a validator. Being current is not enough: a disk
// that is short of space still keeps up, and so does one that hangs while nothing is written.
func (v *View) healthy(p *Peer) bool { return !p.ShortOfSpace && v.keepsUp(p) }

func (v *View) keepsUp(p *Peer) bool {
	return p.Current && !p.Unproved && p.Match >= v.Cluster.Roster.Index && !rank.Stalled(p.syncDelay(), v.MedianSyncDelay)
}

// self is the leader as its peers are described. Its own lag in applying holds no commit back.
func (v *View) self() *Peer {
	pulse := &wire.Pulse{ShortOfSpace: v.ShortOfSpace, SyncDelayMicros: v.DiskStalled.Microseconds()}
	return &Peer{Name: v.Name, Pulse: pulse, Voter: v.Votes, Current: true, Match: v.Durable}
}

func (p *Peer) syncDelay() time.Duration { return time.Duration(p.SyncDelayMicros) * time.Microsecond }
