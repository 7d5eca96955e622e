package state

import (
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// Tolerates reports whether a request that record.Level4 refuses may still pass. If it may,
// the request holds the level back, so call this only once its signature or token has been
// checked. sender names its gateway, if it has one. Any goroutine may call it.
func (s *State) Tolerates(what api.Outdated, sender string) bool {
	// This release may restore a backup of an earlier level. No working client can predate the epoch that it then draws.
	if what == api.OutdatedEpoch && s.Cluster().GetEpoch() >= leastDrawnEpoch {
		return false
	}
	if s.Level() >= record.Level4 {
		return false
	}
	if s.tolerated.Load() == nil {
		s.tolerated.Store(&api.OutdatedRequest{What: what, Gateway: strings.Clone(sender)})
	}
	return true
}

// TakeTolerated returns one request that Tolerates has passed since the last call, or nil.
func (s *State) TakeTolerated() *api.OutdatedRequest { return s.tolerated.Swap(nil) }
