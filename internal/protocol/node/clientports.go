package node

import (
	"net"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// ClientPorts lists the members in reach, but for those that are leaving.
func (n *Node) ClientPorts() []api.Member {
	members := []api.Member{}
	for _, m := range n.peers.Roster().GetMembers() {
		ports := n.options.ClientPorts
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports = p.ClientPorts
		} else if m.Name != n.options.Name {
			continue
		}
		if address := dialAddress(ports.GetHttp(), m.Address); address != "" && !m.Leaving {
			members = append(members, api.Member{Name: m.Name, HTTP: address, GRPC: dialAddress(ports.GetGrpc(), m.Address), Replica: m.Replica})
		}
	}
	return members
}

// dialAddress is where others can reach a listener, or "" if they cannot.
func dialAddress(listen, peerAddress string) string {
	host, port, err := net.SplitHostPort(listen)
	peerHost, _, _ := net.SplitHostPort(peerAddress)
	switch {
	case err != nil, config.IsLoopback(host) && !config.IsLoopback(peerHost):
		return ""
	case host == "" || net.ParseIP(host).IsUnspecified():
		return net.JoinHostPort(peerHost, port)
	}
	return listen
}
