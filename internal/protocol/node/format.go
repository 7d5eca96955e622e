package node

import (
	"cmp"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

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
	}
	return status
}

// holdsLevel keeps the log's level from rising at first, so that an operator can still go back from a release that fails at once.
func (n *Node) holdsLevel() bool {
	if n.State.Level() >= n.options.Reads {
		return false
	}
	now := n.options.Now()
	n.holdsLevelUntil = cmp.Or(n.holdsLevelUntil, now.Add(n.options.HoldLevel))
	return now.Before(n.holdsLevelUntil)
}

// outdatedPeers names the members that are ignored for their release.
func (n *Node) outdatedPeers() (names []string) {
	for _, p := range n.peers.Linked() {
		if p.Outdated() && n.peers.Roster().Member(p.Name) != nil {
			names = append(names, p.Name)
		}
	}
	return names
}
