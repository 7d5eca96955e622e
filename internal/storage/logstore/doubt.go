package logstore

import (
	"errors"
	"io/fs"
)

// storeDoubt records that a garbled tail is about to be cut off.
func (l *Log) storeDoubt() error {
	f, err := l.fs.Create(doubtName)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.fs.SyncDir())
}

// ClearDoubt ends Recovery.Doubt. The log must again hold all that has committed.
func (l *Log) ClearDoubt() error {
	if err := l.fs.Remove(doubtName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.mustHold(l.fs.SyncDir())
}
