package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

// isRemark reports whether an update only notes what a Kafka client has met, which needs no lease. None is sent below level 5.
func isRemark(u *wire.ShardUpdate) bool { return u.Move != 0 || u.LackedKey }

// LastMove is api.ShardStatus.Moved. It leaves out one that clients followed in two noted steps, since those still run and name no move.
func LastMove(shard *wire.Shard) uint64 {
	if shard.Heeded == 2 {
		return 0
	}
	return shard.Moved
}

// remarked passes over a step that is out of turn, or for another move. Only stored logs and the release before hold such steps.
func remarked(old *wire.Shard, u *wire.ShardUpdate) *wire.Shard {
	next := proto.CloneOf(old)
	if u.LackedKey {
		next.LackedKey = true
	} else if u.Move == old.Moved && u.Heeded == old.Heeded+1 {
		next.Heeded = u.Heeded
	}
	return next
}

// LacksKey reports whether a shard's readers are Kafka's clients, to which no validator can serve the archive.
func LacksKey(c *wire.Cluster, shard *wire.Shard) bool {
	return shard.LackedKey && len(c.GetArchive().GetRecipients()) > 0 && len(c.KeyHolders.GetBrokers()) == 0
}
