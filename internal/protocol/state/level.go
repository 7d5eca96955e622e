package state

import (
	"fmt"

	"github.com/weirlog/weir/internal/storage/record"
)

// Level is what the log may hold as of the state's index. Any goroutine may call it.
// Whoever proposes something that an earlier release lacks must first find its level here.
func (s *State) Level() record.Level { return s.Cluster().Level() }

func (s *State) raiseLevel(level record.Level, unixMilli int64) error {
	if level > record.NewestLevel {
		return fmt.Errorf("entry %d raises the log to level %d, and this release reads up to level %d; a newer release wrote it",
			s.index, level, record.NewestLevel)
	}
	if level > s.Level() {
		draft := s.draft()
		if s.Level() < record.Level4 && level >= record.Level4 {
			draft.UpgradedUnixMilli = max(unixMilli, s.Date().UnixMilli)
			rememberByDefault(draft)
		}
		if s.Level() < record.Level6 && level >= record.Level6 {
			s.setConsumers(s.Consumers().closed())
		}
		draft.RaisedLevel = uint32(level)
		s.cluster.Store(draft)
		s.beginStretch(uint64(unixMilli))
	}
	return nil
}
