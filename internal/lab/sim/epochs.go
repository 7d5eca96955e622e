package sim

const superseded = "a folder of an earlier epoch was emptied"

// stale reports whether a process holds an epoch that a restore has ended. The
// ledger knows nothing of that log any more, and clients would see its epoch.
func (p *process) stale() bool {
	cluster := p.node.State.Cluster()
	return cluster != nil && cluster.Epoch < p.ledger.state.Cluster().GetEpoch()
}

// emptySuperseded does what the validator's last words ask of its operator.
func (p *process) emptySuperseded(cause error) {
	if p.node.Info().Epoch == p.ledger.state.Cluster().Epoch {
		p.failf("%s says that a later epoch has begun, and none has", p)
	}
	p.reach(superseded)
	p.exit(cause)
	p.wipe()
}
