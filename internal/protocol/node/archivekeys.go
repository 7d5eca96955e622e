package node

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ArchiveKeys is what a validator knows of the members' keys for an encrypted archive.
type ArchiveKeys struct {
	// Held is whether one of them has a key, and HeldByBroker whether that one has a Kafka port too.
	Held, HeldByBroker bool
	holders            *wire.KeyHolders
}

// ArchiveKeys goes by the log for a member that is out of reach. A stored log below level 5 names
// none, so such a member then counts as having a key: readers wait for it, and skip nothing.
func (n *Node) ArchiveKeys() ArchiveKeys {
	keys := ArchiveKeys{holders: new(wire.KeyHolders)}
	logged, unknown := n.State.Cluster().GetKeyHolders(), n.State.Level() < record.Level5
	for _, m := range n.peers.Roster().GetMembers() {
		ports, says := n.options.ClientPorts, m.Name == n.options.Name
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, says = p.ClientPorts, p.ClientPorts != nil
		}
		hasKey, isBroker := ports.GetArchiveKey(), ports.GetKafka() != ""
		if !says {
			hasKey, isBroker = unknown || slices.Contains(logged.GetMembers(), m.Name), unknown || slices.Contains(logged.GetBrokers(), m.Name)
		}
		if hasKey {
			keys.Held, keys.holders.Members = true, append(keys.holders.Members, m.Name)
		}
		if hasKey && isBroker {
			keys.HeldByBroker, keys.holders.Brokers = true, append(keys.holders.Brokers, m.Name)
		}
	}
	return keys
}
