package flow

import "github.com/weirlog/weir/internal/network/wire"

// RushOf returns those of a grant's figures that outlast an outage, or nil if it shows no rush. A leader
// that began without them would limit nobody until a queue had formed, which flooders would fill.
// Capacity is not among them, since the disks may come back any amount slower.
func RushOf(grant *wire.Grant) *wire.Grant {
	if grant.GetFairRate() == 0 {
		return nil
	}
	return &wire.Grant{FairRate: grant.FairRate, WriteBytes: grant.WriteBytes, Weight: grant.Weight}
}
