package logstore

import (
	"errors"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// AsideFile is a segment that Open has set aside, and that can be read now.
type AsideFile struct {
	// Name is its name now, and Segment the one that it had.
	Name, Segment string
	// It holds the entries after Before, through Last, though some may be damaged.
	Before, Last record.Mark
}

// HoldsAside reports whether Open has set any file aside in the folder.
func HoldsAside(fs disk.FS) (bool, error) {
	names, err := fs.List()
	return len(numbersIn(names, asidePrefix)) > 0, err
}

// ReadAside describes the files that were set aside, and changes nothing. It leaves out those without a good header.
func ReadAside(folder disk.FS) (files []AsideFile, err error) {
	fs := &judgedFS{FS: folder}
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	for _, number := range numbersIn(names, asidePrefix) {
		name := numberedName(asidePrefix, number)
		err := disk.WithFile(fs, name, func(f disk.File, size int64) error {
			h, err := readHeader(f, size, anySequence)
			if err != nil {
				return err
			}
			last, err := lastIn(f, size, &h)
			files = append(files, AsideFile{name, h.name(), h.previous, last})
			return err
		})
		if err != nil && !errors.Is(err, errUnreadable) && !disk.IsUnreadable(err) {
			return nil, err
		}
	}
	return files, nil
}

func lastIn(f disk.File, size int64, h *header) (last record.Mark, err error) {
	if found, err := readSummary(f, size, h.seed); !errors.Is(err, errUnreadable) {
		return found.last, err
	}
	data, _, err := readSegment(f, size)
	last = h.previous
	for frame := range goodFrames(data, framesOffset, h.seed) {
		if !frame.kind.isState() {
			last = frame.mark
		}
	}
	return last, err
}
