package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

var errOldestUnknown = hint.Errorf(api.Repairing, hint.CatchUp, "the archive has yet to report whether it holds the trimmed records; ask again, or see `weir archive status`")

// OldestServed is the first position that a reader can get: the archive's if some validator reads that, and otherwise
// the one after the trim point. An archive that was just set may be a copy which holds older records. Until it has
// reported, the error says so, and the position is only the first that is sure to be served.
func OldestServed(c *wire.Cluster, readsArchive bool) (uint64, error) {
	live := c.GetTrim().GetPosition() + 1
	switch {
	case !readsArchive || c.GetArchive() == nil || live == 1:
		return live, nil
	case c.Archive.Progress == nil:
		return live, errOldestUnknown
	}
	return OldestKept(c), nil
}

func (s *State) noteKeyHolders(holders *wire.KeyHolders) {
	draft := s.draft()
	draft.KeyHolders = holders
	s.cluster.Store(draft)
}
