package folder

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// Membership says where a new epoch's members come from.
type Membership uint8

const (
	// SameMembers are the log's own, at the addresses that it has for them.
	SameMembers Membership = iota
	// NewAddresses gives those their addresses in the Founder's Peers, where they have one.
	NewAddresses
	// NewMembers are the Founder's Peers, and no others.
	NewMembers
)

// members keeps none of the old Raft IDs, and only the founder votes. Replicas stay replicas.
func (o Founder) members(old *wire.Roster) (members []*wire.Member, err error) {
	addresses := o.addresses(old)
	names := slices.Sorted(maps.Keys(addresses))
	if o.Membership != NewMembers && o.Rights != nil {
		if names, err = o.Present.Among(names, o.Name); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		m := &wire.Member{Name: name, Address: addresses[name], Region: o.Regions[name], Replica: old.Member(name).GetReplica()}
		if was := old.Member(name); was.GetAddress() == m.Address {
			m.Region = was.GetRegion()
		}
		if name == o.Name {
			m.Voter, m.Replica = wire.RaftID(o.Simulated.Draw()), false
		}
		members = append(members, m)
	}
	return members, nil
}

func (o Founder) addresses(old *wire.Roster) map[string]string {
	if o.Membership == NewMembers {
		return o.Peers
	}
	addresses := map[string]string{o.Name: o.Peers[o.Name]}
	for _, m := range old.Members {
		if !m.Leaving || m.Name == o.Name {
			addresses[m.Name] = m.Address
		}
	}
	if o.Membership == NewAddresses {
		for name, address := range addresses {
			addresses[name] = cmp.Or(o.Peers[name], address)
		}
	}
	return addresses
}

// checkListed fails for a configuration that is not of one of a backup's members.
// It may be a removed validator's, or another site's.
func (o Founder) checkListed(old *wire.Roster) error {
	switch m := old.Member(o.Name); {
	case o.Membership == NewMembers:
	case m == nil || m.Leaving:
		return fmt.Errorf("%s is not a member in the backup; restore with a member's configuration, "+
			"or give --new-members to replace the members by this configuration's peers", o.Name)
	case o.Membership == SameMembers && m.Address != o.Peers[o.Name]:
		return fmt.Errorf("the backup has %s at %s, but the configuration's peers have it at %s; "+
			"correct that, or give --new-addresses if the cluster is moving", o.Name, m.Address, o.Peers[o.Name])
	}
	return nil
}
