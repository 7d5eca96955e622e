package logstore

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// BornHere reports whether the newest segment with a readable header was made in this folder, and not
// copied into it. Unlike Open, it looks past any break in the chain. A folder with no such segment shows nothing.
func BornHere(folder disk.FS) (here bool, err error) {
	fs := &judgedFS{FS: folder}
	names, err := fs.List()
	if err != nil {
		return false, err
	}
	for _, sequence := range slices.Backward(numbersIn(names, segmentPrefix)) {
		err := disk.WithFile(fs, segmentName(sequence), func(f disk.File, size int64) error {
			h, err := readHeader(f, size, sequence)
			if err != nil {
				return err
			}
			born, err := birthOf(f)
			here = born == h.born
			return err
		})
		if !errors.Is(err, errUnreadable) {
			return here, err
		}
	}
	return false, nil
}
