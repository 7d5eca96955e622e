package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ArchiveKeys is what a validator knows of the other members' keys for an encrypted archive.
type ArchiveKeys struct {
	// Held is whether one of them has a key, and HeldByBroker whether that one has a Kafka port too.
	Held, HeldByBroker bool
	// Silent are those that have not said, which an older release never does.
	Silent []*wire.Member
	said   map[string]*wire.ClientPorts
}

// ArchiveKeys keeps what was known before of a member that is out of reach.
func (n *Node) ArchiveKeys(before ArchiveKeys) ArchiveKeys {
	keys := ArchiveKeys{said: map[string]*wire.ClientPorts{}}
	for _, m := range n.peers.Roster().GetMembers() {
		ports, known := before.said[m.Name]
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, known = p.ClientPorts, p.Pulse.Reads() >= record.Level5
		}
		if known {
			keys.said[m.Name], keys.Held = ports, keys.Held || ports.GetArchiveKey()
			keys.HeldByBroker = keys.HeldByBroker || ports.GetArchiveKey() && ports.GetKafka() != ""
		} else if m.Name != n.options.Name {
			keys.Silent = append(keys.Silent, m)
		}
	}
	return keys
}
