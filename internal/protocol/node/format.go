package node

import (
	"cmp"
	"slices"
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
		if seen := pulses[m.Name].GetOutdated(); seen != nil {
			request := api.OutdatedRequest{What: api.Outdated(seen.What), Gateway: seen.Gateway, Validator: cmp.Or(seen.Validator, m.Name)}
			if !slices.ContainsFunc(status.HeldBy, func(r api.OutdatedRequest) bool { return r.Validator == request.Validator }) {
				status.HeldBy = append(status.HeldBy, request)
			}
		}
	}
	return status
}
