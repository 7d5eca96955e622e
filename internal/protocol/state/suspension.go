package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ErrKeysSuspended is the only answer that any gateway's key gets meanwhile, known or not. Clients of every release retry it.
var ErrKeysSuspended = hint.Errorf(api.CatchingUp, hint.Vacancy,
	"the gateways' keys are suspended since the epoch began, until an operator runs `weir gateway confirm`")

// Grant replaces the rights that a new epoch has inherited. A suspension that is still in force stays, since the operator's
// word covers only this epoch's losses. Release 0.6.0 lifts it, so that holds only where no such validator can be.
func Grant(c *wire.Cluster, r *wire.Rights) {
	if r.GetKept() {
		return
	}
	c.Tokens = []*wire.Token{{Name: "recovery", Role: string(api.RoleAdmin), Sha256: r.GetTokenSha256()}}
	c.KeysSuspended = !r.GetKeysConfirmed() || c.KeysSuspended && LevelNeeded(c) >= record.Level6
}

// Grant is for a snapshot that Force has just made.
func (s Snapshot) Grant(r *wire.Rights) {
	Grant(s.Checkpoint.Cluster, r)
	s.Checkpoint.Format = uint32(LevelNeeded(s.Checkpoint.Cluster))
}

// LevelNeeded is what a release must read to use a state. It is the log's level, but that a restore
// may suspend the keys or bar lost IDs at any level, and an older release would let those writes in.
// It also dates its epoch, to which an older release would give other Kafka offsets, and a child that seems earlier.
func LevelNeeded(c *wire.Cluster) record.Level {
	switch {
	case c.GetLostIds() != nil, api.EpochIsDated(c.BaseEpoch()):
		return max(c.Level(), record.Level6)
	case c.GetKeysSuspended():
		return max(c.Level(), record.Level4)
	}
	return c.Level()
}
