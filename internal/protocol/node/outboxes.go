package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/outboxes"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// tendOutboxes passes gateways' reports on to the peers, and adds them up.
func (n *Node) tendOutboxes(now time.Time) {
	n.followEpochOfOutboxes(now)
	for _, reports := range [...]*wire.Outboxes{n.outboxes.Served(now), n.outboxes.Outgoing(now), n.outboxes.Turns.Outgoing(now)} {
		if reports == nil {
			continue
		}
		for _, p := range n.peers.Members(now) {
			n.peers.Send(p.Name, wire.Bulk, &wire.Message{Outboxes: reports})
		}
	}
	n.outboxes.Inquiries.Finish(now)
	n.copyReports(now)
	if n.outboxes.Due(now) {
		n.outboxes.Summarize(now, n.outboxesSituation(), n.gatewayName)
	}
}

func (n *Node) followEpochOfOutboxes(now time.Time) {
	if view := n.ingressView(); view.Ready {
		if info := n.State.Info(); info.LosslessSince(n.outboxes.Epoch()) {
			n.outboxes.Carry(info.Epoch)
		}
		n.outboxes.Follow(now, n.State.Cluster().GetEpoch(), view.Flow.Stopped == "" && !n.State.Cluster().GetKeysSuspended())
		n.outboxes.Turns.Mixed = n.State.Level() < record.Level6
	} else {
		n.outboxes.Follow(now, 0, false)
	}
}

func (n *Node) outboxesSituation() outboxes.Situation {
	view := n.ingressView()
	return outboxes.Situation{Taking: view.Ready && view.Flow.Stopped == "", OverCapacity: view.Flow.OverCapacity}
}

func (n *Node) copyReports(now time.Time) {
	var inReach []outboxes.Voter
	for _, p := range n.peers.Voters(now) {
		inReach = append(inReach, outboxes.Voter{Name: p.Name, LinkedAt: p.LinkedAt})
	}
	roster := n.peers.Roster()
	n.outboxes.Copy(now, inReach, roster.Voters(), roster.Member(n.options.Name).GetVoter() != 0, func(peer string, m *wire.Outboxes) {
		n.peers.Send(peer, wire.Bulk, &wire.Message{Outboxes: m})
	})
}

// gatewayName is empty while a recovery has yet to bring the registry back.
func (n *Node) gatewayName(number uint32) string {
	return n.State.Gateways.View().Name(number)
}

func (n *Node) onOutboxes(now time.Time, peer string, m *wire.Outboxes) {
	n.hearIngress()
	n.outboxes.OnPeerReports(now, m, n.State.Gateways.Count())
	n.outboxes.OnServed(m)
	n.outboxes.Turns.OnPeerNotices(m, n.leading != nil)
	switch {
	case m.Question != 0:
		n.peers.Send(peer, wire.Bulk, &wire.Message{Outboxes: n.outboxes.Answer(now, m, n.State.Gateways.Count())})
	case m.Answers != 0:
		n.outboxes.Inquiries.OnAnswer(peer, m.Answers)
	case m.PageWanted != nil:
		n.peers.Send(peer, wire.Bulk, &wire.Message{Outboxes: n.outboxes.Page(now, m.PageWanted)})
	case m.Page != nil:
		n.outboxes.OnPage(now, peer, m, n.State.Gateways.Count())
	}
}

// GatherReports calls done once the table holds all that the peers in reach know of a
// gateway. If too many callers wait already, it calls done at once with no table.
func (n *Node) GatherReports(gateway uint32, done func(now time.Time, table *outboxes.Table)) {
	now := n.options.Now()
	n.hearIngress()
	var asked []string
	for _, p := range n.peers.Members(now) {
		asked = append(asked, p.Name)
	}
	question := n.outboxes.Inquiries.Begin(now, gateway, asked, func() { done(n.options.Now(), n.outboxes) })
	if question == nil {
		done(now, nil)
		return
	}
	for _, peer := range asked {
		n.peers.Send(peer, wire.Bulk, &wire.Message{Outboxes: question})
	}
}

// CheckIn takes a report that came with no write.
func (n *Node) CheckIn(gateway uint32, report api.OutboxReport) api.CheckInResult {
	now := n.options.Now()
	n.hearIngress()
	n.followEpochOfOutboxes(now)
	n.outboxes.Take(now, gateway, report)
	last, _ := n.Reader.Applied()
	return api.CheckInResult{
		Time: api.TimeOf(n.clock.best(now).UnixMilli()), Last: last, LatestUS: n.outboxes.LatestUS(gateway, report.Source), Stopped: !n.outboxesSituation().Taking,
		RememberIDSeconds: state.RememberSeconds(n.State.Cluster()),
	}
}

// Reports returns the table of reports, and the time to use with it.
func (n *Node) Reports() (now time.Time, table *outboxes.Table) {
	now = n.options.Now()
	n.followEpochOfOutboxes(now)
	return now, n.outboxes
}
