package logstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/storage/disk"
)

// CheckFiles names the flaws in a log that nothing else is using. No read minds them, since a second
// copy or a scan makes up for each, but each leaves its file one fault from a loss.
func (l *Log) CheckFiles() error {
	var flaws []error
	for _, s := range l.segments {
		if s.sequence == anySequence {
			continue // the folder holds no usable file
		}
		flaws = append(flaws, disk.WithFile(l.fs, s.name(), func(f disk.File, size int64) error {
			held := heldSegment{header: s.header, file: share(f), size: size}
			if good, err := held.headerIsGood(); !good {
				return cmp.Or(err, fmt.Errorf("%s has a damaged copy of its header", s.name()))
			}
			if good, err := held.footerIsGood(); !good && !s.closed.IsZero() {
				return cmp.Or(err, fmt.Errorf("%s has a damaged footer", s.name()))
			}
			return nil
		}))
	}
	return errors.Join(flaws...)
}

// NewestFile is the number of the file that takes appends.
func (l *Log) NewestFile() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.active().sequence
}
