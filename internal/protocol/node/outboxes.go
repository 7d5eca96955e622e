package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// tendOutboxes passes gateways' reports on to the peers, and adds them up.
func (n *Node) tendOutboxes(now time.Time) {
	if reports := n.outboxes.Outgoing(now); reports != nil {
		for _, p := range n.peers.Members(now) {
			n.peers.Send(p.Name, wire.Bulk, &wire.Message{Outboxes: reports})
		}
	}
	if n.outboxes.Due(now) {
		_, flow := n.Ingress.Status()
		situation := outboxes.Situation{Taking: n.Ingress.Ready() && flow.Stopped == "", OverCapacity: flow.OverCapacity}
		n.outboxes.Summarize(now, situation, n.gatewayName)
	}
}

// gatewayName is empty while a recovery has yet to bring the registry back.
func (n *Node) gatewayName(number uint32) string {
	if g := n.State.Gateways.OnLoop(number); g != nil {
		return g.Name
	}
	return ""
}

// Outbox returns a gateway's latest report, if the gateway is registered.
func (n *Node) Outbox(name string) (report api.GatewayOutbox, registered bool) {
	g := n.State.Gateways.ByName(name)
	if g == nil {
		return report, false
	}
	return n.outboxes.Gateway(n.options.Now(), g.Number, g.Name), true
}

// CheckIn takes a report that came with no write, and returns the time of day.
func (n *Node) CheckIn(gateway uint32, report api.OutboxReport, resent bool) time.Time {
	if resent {
		n.outboxes.TakeResent(n.options.Now(), gateway, report)
	} else {
		n.outboxes.Take(n.options.Now(), gateway, report)
	}
	return n.options.TimeOfDay().UTC()
}
