package node

import (
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/mailbox"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// exchange is all that passes between the loop and the ingress, so that the loop never waits
// for the lock that requests hold. The session bounds both mailboxes: it ends if either side stands still.
type exchange struct {
	toIngress, toLoop mailbox.Mailbox[func()]
	// told is the loop's copy of the latest situation, and heard the ingress's.
	told, heard ingress.Situation
	view        atomic.Pointer[ingress.View]
	lateness    lateness
}

// lateness is how long the ingress's messages wait for the loop. At a leader, every write waits so at each of its steps.
type lateness struct {
	mean    time.Duration
	crowded bool
}

func (l *lateness) note(waited time.Duration) {
	const memory, longest, crowded = 256, 20 * time.Millisecond, 600 * time.Microsecond
	l.mean += (min(waited, longest) - l.mean) / memory
	l.crowded = l.mean > crowded || l.crowded && l.mean > crowded/4
}

func run(step func()) { step() }

// AdvanceIngress is one turn of the ingress. The host calls it from one goroutine, apart
// from the loop, after WakeIngress, at the time that it returns unless that is zero, and once in each ingress.Tick.
func (n *Node) AdvanceIngress() (next time.Time) {
	n.exchange.toIngress.Drain(run)
	next = n.Ingress.Advance(n.options.Now(), n.exchange.heard)
	n.exchange.view.Store(new(n.Ingress.View()))
	return next
}

// CloseIngress is the ingress's last turn. It answers all that is waiting.
func (n *Node) CloseIngress() {
	n.exchange.toIngress.Drain(run)
	n.Ingress.Close()
}

// ingressView is the ingress as of its last turn.
func (n *Node) ingressView() *ingress.View { return n.exchange.view.Load() }

// tellIngress runs a step in the ingress's next turn.
func (n *Node) tellIngress(step func()) {
	n.exchange.toIngress.Post(step)
	n.options.WakeIngress()
}

func (n *Node) tellSituation() {
	if situation := n.situation(); situation != n.exchange.told {
		told := situation // only this copy goes to the heap
		n.exchange.told = told
		n.tellIngress(func() { n.exchange.heard = told })
	}
}

func (n *Node) hearIngress() { n.exchange.toLoop.Drain(run) }

func (n *Node) sendForIngress(peer string, lane wire.Lane, m *wire.Message) {
	posted := n.options.Now()
	n.exchange.toLoop.Post(func() {
		waited := n.options.Now().Sub(posted)
		n.options.Timings.Note(host.Handing, waited, 1)
		n.exchange.lateness.note(waited)
		if m.Forward != nil && n.running() {
			n.raft.Spread().Offer(n.options.Now(), peer, m.Forward)
		}
		n.send(peer, lane, m)
	})
	n.options.Wake()
}

func (n *Node) takeOutboxReports(at time.Time, reports []outboxes.Report) {
	n.exchange.toLoop.Post(func() { n.outboxes.TakeAll(at, reports) })
}
