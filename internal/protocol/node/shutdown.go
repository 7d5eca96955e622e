package node

import (
	"github.com/weirlog/weir/api"
)

// Shutdown begins a graceful stop: the validator takes no new writes, and hands
// over if it leads.
func (n *Node) Shutdown() {
	if n.stopping.IsZero() {
		n.stopping, n.scope = n.options.Now(), api.ScopeValidator
	}
}

// Drained reports whether a Shutdown has done all that it can.
func (n *Node) Drained() bool {
	if n.stopping.IsZero() {
		return false
	}
	alone := len(n.peers.Voters(n.options.Now())) == 0
	succeeded := n.leading == nil && n.leader.Name != n.options.Name // the successor may need this vote
	return n.Ingress.Idle() && (succeeded || alone) || n.options.Now().Sub(n.stopping) > 5*n.peers.Timeout()
}
