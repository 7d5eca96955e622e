package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	defaultWatchClients = time.Minute
	// A client that runs once a day still holds the level back.
	holdForOutdated = 25 * time.Hour
)

// levelHold keeps the log's level from rising while that would shut a client out.
type levelHold struct {
	until time.Time
	// cause is nil while the validator has only run too briefly to tell.
	cause *wire.OutdatedRequest
}

// holdsLevel brings the hold up to date, and reports whether it is in force.
func (n *Node) holdsLevel() bool {
	if n.State.Level() >= n.options.Reads {
		return false
	}
	hold, now := &n.levelHold, n.options.Now()
	if hold.until.IsZero() {
		hold.until = now.Add(n.options.WatchClients)
	}
	if seen := n.State.TakeTolerated(); seen != nil {
		if hold.cause == nil {
			n.options.Log.Warn("a client holds the upgrade back, since the next level would refuse its request", "what", seen.What, "gateway", seen.Gateway)
		}
		hold.until, hold.cause = now.Add(holdForOutdated), &wire.OutdatedRequest{What: string(seen.What), Gateway: seen.Gateway}
	}
	return now.Before(hold.until)
}

// formatStatus is nil until there is a log.
func (n *Node) formatStatus(now time.Time) *api.FormatStatus {
	cluster := n.State.Cluster()
	if cluster == nil {
		return nil
	}
	newest, pulses := n.options.Reads, map[string]*wire.Pulse{n.options.Name: n.pulse()}
	for _, p := range n.peers.Members(now) {
		pulses[p.Name], newest = p.Pulse, max(newest, p.Pulse.Reads())
	}
	status := &api.FormatStatus{Level: uint32(cluster.Level()), Newest: uint32(newest), UpgradeComplete: cluster.Level() >= newest}
	if status.UpgradeComplete {
		return status
	}
	for _, m := range n.listed() {
		if pulses[m.Name].Reads() < newest {
			status.WaitsFor = append(status.WaitsFor, m.Name)
		}
		if seen := pulses[m.Name].GetOutdated(); seen != nil {
			status.HeldBy = append(status.HeldBy, api.OutdatedRequest{What: api.Outdated(seen.What), Gateway: seen.Gateway, Validator: m.Name})
		}
	}
	return status
}
