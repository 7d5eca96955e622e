package logstore

import (
	"errors"
	"slices"
)

// pruningName marks an archive in which a Prune is under way. Without it, files from before the start that
// the archive names are history, and it has lost the name of an earlier start.
const pruningName = "log-pruning"

// Prune is TrimThrough for an archive.
func (l *Log) Prune(index uint64) error {
	if first := l.Segments()[0]; first.Closed.IsZero() || first.Last.Index > index {
		return nil
	}
	f, err := l.fs.Create(pruningName)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Close(), l.fs.SyncDir()); err != nil {
		return err
	}
	if err := l.TrimThrough(index); err != nil {
		return err
	}
	return l.endPrune()
}

func (l *Log) endPrune() error {
	if err := l.fs.SyncDir(); err != nil {
		return err
	}
	return errors.Join(l.fs.Remove(pruningName), l.fs.SyncDir())
}

func (s *survey) pruning() bool { return slices.Contains(s.names, pruningName) }
