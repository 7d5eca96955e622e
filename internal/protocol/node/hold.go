package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	defaultWatchClients = time.Minute
	// A client that runs once a day still holds the level back.
	holdForOutdated = 25 * time.Hour
	// holdGrain is the least by which a hold must have grown, to be taken from a peer or saved.
	// Otherwise the time that pulses take would lengthen it without end.
	holdGrain = time.Minute
)

// levelHold keeps the log's level from rising while that would shut a client out.
// Every validator keeps the longest that it has heard of, so that no restart or lost disk ends it.
type levelHold struct {
	// watchUntil is when the validator has run for long enough to tell.
	watchUntil time.Time
	// cause holds the level until a time, which savedUnix gives as a time of day.
	cause             *wire.OutdatedRequest
	until, savedUntil time.Time
	savedUnix         int64
}

func (n *Node) loadHold(local *wire.Local) {
	if left := time.Unix(local.HoldUntilUnix, 0).Sub(n.options.TimeOfDay()); local.HoldWhat != "" && left > 0 {
		until := n.options.Now().Add(min(left, holdForOutdated))
		n.levelHold = levelHold{
			cause: &wire.OutdatedRequest{What: local.HoldWhat, Gateway: local.HoldGateway, Validator: local.HoldValidator},
			until: until, savedUntil: until, savedUnix: local.HoldUntilUnix,
		}
	}
}

// holdsLevel brings the hold up to date, and reports whether it is in force.
func (n *Node) holdsLevel() bool {
	hold, now := &n.levelHold, n.options.Now()
	if n.State.Level() >= record.Level4 || !now.Before(hold.until) { // no later level refuses a client
		hold.cause = nil
	}
	if n.State.Level() >= n.options.Reads {
		return false
	}
	if hold.watchUntil.IsZero() {
		hold.watchUntil = now.Add(n.options.WatchClients)
	}
	if seen := n.State.TakeTolerated(); seen != nil {
		if hold.cause == nil {
			n.options.Log.Warn("a client holds the upgrade back, since the next level would refuse its request", "what", seen.What, "gateway", seen.Gateway)
		}
		hold.until, hold.cause = now.Add(holdForOutdated), &wire.OutdatedRequest{What: string(seen.What), Gateway: seen.Gateway, Validator: n.options.Name}
	}
	return hold.cause != nil || now.Before(hold.watchUntil)
}

// told is the cause as a pulse gives it, or nil.
func (h *levelHold) told(now time.Time) *wire.OutdatedRequest {
	if h.cause == nil {
		return nil
	}
	return &wire.OutdatedRequest{What: h.cause.What, Gateway: h.cause.Gateway, Validator: h.cause.Validator, SecondsLeft: uint32(h.until.Sub(now).Seconds())}
}

// tendHold takes any longer hold from the peers, and saves it.
func (n *Node) tendHold(now time.Time) {
	if !n.running() || n.State.Level() >= record.Level4 {
		return
	}
	hold := &n.levelHold
	for _, p := range n.peers.Members(now) {
		left := time.Duration(p.Pulse.Outdated.GetSecondsLeft()) * time.Second
		if until := now.Add(left); left > 0 && until.Sub(hold.until) > holdGrain {
			hold.until, hold.cause = until, p.Pulse.Outdated
		}
	}
	if hold.until.Sub(hold.savedUntil) > holdGrain {
		hold.savedUntil, hold.savedUnix = hold.until, n.options.TimeOfDay().Add(hold.until.Sub(now)).Unix()
		n.saveLocal()
	}
}
