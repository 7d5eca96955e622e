package sim

import "time"

// lag is how long a goroutine beside the loop takes to get round to its work.
// In a storm it is now and then far behind.
func (p *process) lag() time.Duration {
	if p.now < p.faultsEnd && p.chance(0.02) {
		return p.around(40 * ms)
	}
	return p.between(time.Microsecond, p.plan.grain/2)
}

func (p *process) wakeIngress() {
	if p.ingressWoken {
		return
	}
	p.ingressWoken = true
	p.after(p.lag(), func() { p.do(p.turnIngress) })
}

func (p *process) turnIngress() {
	p.ingressWoken = false
	if next := p.node.AdvanceIngress(); !next.IsZero() && !next.Equal(p.ingressDue) {
		p.ingressDue = next
		p.at(next.Sub(p.origin), p.wakeIngress)
	}
}

// applyLater keeps the applier's jobs in order.
func (p *process) applyLater(work, done func()) {
	ws := &p.workers
	workAt := max(p.now, ws.appliedAt) + p.lag()
	ws.appliedAt = workAt + p.lag()
	p.at(workAt, func() { p.do(work) })
	p.at(ws.appliedAt, func() { p.onLoop(done) })
}

func (p *process) openLater(work, done func()) {
	p.after(p.lag(), func() {
		p.do(func() {
			work()
			p.after(p.lag(), func() { p.onLoop(done) })
		})
	})
}
