package disk

import (
	"errors"
	"io"
)

// ErrOutage reports a disk that reads nothing, as when its storage is out of reach.
// That says nothing of the files, and may strike every validator at once, so it
// must never be taken for damage.
var ErrOutage = errors.New("the disk gives no data from any file")

// outageProbes bounds the time for a verdict, since a failed read may take seconds.
const outageProbes = 8

// ReadAt is f.ReadAt for callers that take an unreadable file for damaged. It fails
// so only if it does again, after the disk has been seen to work.
func ReadAt(fs FS, f io.ReaderAt, p []byte, offset int64) (int, error) {
	if n, err := f.ReadAt(p, offset); !IsUnreadable(err) {
		return n, err
	}
	if err := Outage(fs); err != nil {
		return 0, err
	}
	return f.ReadAt(p, offset)
}

// Outage tells a failed read of the whole disk from one of a bad sector. It returns
// ErrOutage unless it can read either end of some file.
func Outage(fs FS) error {
	names, _ := fs.List() // A folder that cannot be listed gives no data either.
	failures := 0
	for _, name := range names {
		stored, err := readEnds(fs, name)
		if stored {
			return nil
		}
		if IsUnreadable(err) {
			if failures++; failures == outageProbes {
				break
			}
		}
	}
	return ErrOutage
}

// readEnds reports whether a file gave bytes other than zeros, which a file
// system can make up without the disk.
func readEnds(fs FS, name string) (stored bool, err error) {
	f, err := fs.Open(name)
	if err != nil {
		return false, err
	}
	defer f.Close()
	size, err := f.Size()
	var zeros [32]byte
	for _, offset := range []int64{0, max(size-int64(len(zeros)), 0)} {
		p := zeros
		n, readErr := f.ReadAt(p[:], offset)
		if n > 0 && p != zeros {
			return true, nil
		}
		err = errors.Join(err, readErr)
	}
	return false, err
}
