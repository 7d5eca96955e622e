package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ArchiveKeys is what a validator knows of the other members' keys for an encrypted archive.
type ArchiveKeys struct {
	// Held is whether one of them has a key.
	Held bool
	// Silent are those that have not said, which an older release never does.
	Silent []*wire.Member
	said   map[string]bool
}

// ArchiveKeys keeps what was known before of a member that is out of reach.
func (n *Node) ArchiveKeys(before ArchiveKeys) ArchiveKeys {
	keys := ArchiveKeys{said: map[string]bool{}}
	for _, m := range n.peers.Roster().GetMembers() {
		has, known := before.said[m.Name]
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			has, known = p.ClientPorts.GetArchiveKey(), p.Pulse.Reads() >= record.Level5
		}
		if known {
			keys.said[m.Name], keys.Held = has, keys.Held || has
		} else if m.Name != n.options.Name {
			keys.Silent = append(keys.Silent, m)
		}
	}
	return keys
}
