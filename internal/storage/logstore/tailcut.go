package logstore

import (
	"errors"
	"io/fs"
)

// storeTailCut records that a garbled tail is about to be cut off.
func (l *Log) storeTailCut() error {
	f, err := l.fs.Create(tailCutName)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.fs.SyncDir())
}

// ClearTailCut ends Recovery.TailCut. The log must again hold all that has committed.
func (l *Log) ClearTailCut() error {
	if err := l.fs.Remove(tailCutName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.mustHold(l.fs.SyncDir())
}
