package node

// ArchiveKeys says which of the other members can read an encrypted archive. For those out of reach, it keeps what was known.
func (n *Node) ArchiveKeys(known map[string]bool) map[string]bool {
	found := map[string]bool{}
	for _, m := range n.peers.Roster().GetMembers() {
		hasKey := known[m.Name]
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			hasKey = p.ClientPorts.GetArchiveKey()
		}
		if hasKey {
			found[m.Name] = true
		}
	}
	return found
}
