package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// formatStatus is nil until there is a log.
func (n *Node) formatStatus(now time.Time) *api.FormatStatus {
	cluster := n.State.Cluster()
	if cluster == nil {
		return nil
	}
	newest, reads := n.options.Reads, map[string]record.Level{n.options.Name: n.options.Reads}
	for _, p := range n.peers.Members(now) {
		reads[p.Name], newest = p.Pulse.Reads(), max(newest, p.Pulse.Reads())
	}
	status := &api.FormatStatus{Level: uint32(cluster.Level()), Newest: uint32(newest), UpgradeComplete: cluster.Level() >= newest}
	for _, m := range n.listed() {
		if !status.UpgradeComplete && reads[m.Name] < newest {
			status.WaitsFor = append(status.WaitsFor, m.Name)
		}
	}
	return status
}
