package logstore

import (
	"errors"
	"io/fs"
)

// storeTailCut records that a garbled tail is about to be cut off.
func (l *Log) storeTailCut() error { return l.raise(tailCutName) }

// ClearTailCut ends Recovery.TailCut. The log must again hold all that has committed.
func (l *Log) ClearTailCut() error { return l.lower(tailCutName) }

// raise durably makes an empty file, whose name says something of the folder.
func (l *Log) raise(name string) error {
	f, err := l.fs.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.fs.SyncDir())
}

func (l *Log) lower(name string) error {
	if err := l.fs.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.mustHold(l.fs.SyncDir())
}
