package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// KeepSafeguards writes into a command the safeguards that are on and that it
// does not mention. A log at the first level needs that: release 0.1.0 reads a
// field that is left out as false, and every validator must apply a command alike.
func KeepSafeguards(c *api.Command, cluster *wire.Cluster) {
	if r := c.SetRetention; r != nil && r.OnlyBackedUp == nil && cluster.GetRetainUntilBackedUp() {
		r.OnlyBackedUp = new(true)
	}
	if v := c.AddValidator; v != nil && v.Replica == nil && cluster.GetRoster().Member(v.Name).GetReplica() {
		v.Replica = new(true)
	}
}

func isTrue(field *bool) bool { return field != nil && *field }
