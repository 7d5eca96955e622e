package logstore

import (
	"errors"
	"slices"
)

// pruningName marks an archive that an earlier release was pruning. Without it, files from before the start that
// the archive names are history, and it has lost the name of an earlier start.
const pruningName = "log-pruning"

func (l *Log) endPrune() error {
	if err := l.fs.SyncDir(); err != nil {
		return err
	}
	return errors.Join(l.fs.Remove(pruningName), l.fs.SyncDir())
}

func (s *survey) pruning() bool { return slices.Contains(s.names, pruningName) }
