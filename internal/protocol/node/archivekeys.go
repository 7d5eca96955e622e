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
	// Silent are those that have not said, which an older release never does. From level 5 on, the log speaks for them.
	Silent  []*wire.Member
	holders *wire.KeyHolders
	heard   []string
}

// ArchiveKeys goes by the log for a member that is out of reach, or below level 5 by what was known before.
func (n *Node) ArchiveKeys(before ArchiveKeys) ArchiveKeys {
	keys, recorded := ArchiveKeys{holders: new(wire.KeyHolders)}, n.State.Level() >= record.Level5
	if recorded {
		before.holders = n.State.Cluster().KeyHolders
	}
	for _, m := range n.peers.Roster().GetMembers() {
		ports, says := n.options.ClientPorts, m.Name == n.options.Name
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, says = p.ClientPorts, p.ClientPorts != nil && p.Pulse.Reads() >= record.Level5
		}
		hasKey, isBroker := ports.GetArchiveKey(), ports.GetKafka() != ""
		if !says {
			hasKey, isBroker = slices.Contains(before.holders.GetMembers(), m.Name), slices.Contains(before.holders.GetBrokers(), m.Name)
		}
		if hasKey {
			keys.Held, keys.holders.Members = true, append(keys.holders.Members, m.Name)
		}
		if hasKey && isBroker {
			keys.HeldByBroker, keys.holders.Brokers = true, append(keys.holders.Brokers, m.Name)
		}
		switch {
		case recorded:
		case says || slices.Contains(before.heard, m.Name):
			keys.heard = append(keys.heard, m.Name)
		default:
			keys.Silent = append(keys.Silent, m)
		}
	}
	return keys
}
