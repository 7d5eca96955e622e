package sim

import "errors"

const superseded = "a folder of an earlier epoch was emptied"

// stale reports whether a process holds an epoch that a restore has ended. The
// ledger knows nothing of that log any more, and clients would see its epoch.
func (p *process) stale() bool {
	cluster, truth := p.node.State.Cluster(), p.ledger.state.Cluster()
	return p.branching || cluster != nil && truth != nil && cluster.BaseEpoch() != truth.BaseEpoch()
}

// emptyIfSuperseded does what the status of a validator with an ended epoch asks of its operator.
func (p *process) emptyIfSuperseded() bool {
	epoch := p.node.BaseEpoch()
	if epoch == 0 || epoch == p.ledger.state.Cluster().BaseEpoch() || len(p.node.InOtherEpochs()) == 0 && !p.node.Removed() {
		return false
	}
	p.reach(superseded)
	p.exit(errors.New("its operator has read that it is in another epoch"))
	p.wipe()
	return true
}
