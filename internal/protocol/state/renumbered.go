package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Renumbered is the live key of a gateway that may once have had a named version, or zero. A new epoch can undo
// rotations, and a key that is then registered again gets a lower version than its holder names. No version is signed,
// so it only says which key to try. Confirming a list leaves one live key, and so the oldest is the only other to try.
func Renumbered(c *wire.Cluster, named, versions, retired uint32) uint32 {
	if oldest := retired + 1; c.GetEpoch() > api.FirstEpoch && oldest <= versions && oldest < named {
		return oldest
	}
	return 0
}
