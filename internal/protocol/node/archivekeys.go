package node

import "github.com/weirlog/weir/internal/storage/record"

// Keyless says of each other member whether it is known to have no key for an encrypted archive.
// For one that is out of reach, it keeps what was known. An older release does not say.
func (n *Node) Keyless(known map[string]bool) map[string]bool {
	found := map[string]bool{}
	for _, m := range n.peers.Roster().GetMembers() {
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			found[m.Name] = p.Pulse.Reads() >= record.Level5 && !p.ClientPorts.GetArchiveKey()
		} else if m.Name != n.options.Name {
			found[m.Name] = known[m.Name]
		}
	}
	return found
}
