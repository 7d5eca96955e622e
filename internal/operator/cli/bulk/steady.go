package bulk

import (
	"errors"
	"hash/maphash"
	"io"
)

const steadyBlockBytes = 256 << 10

var errFileChanged = errors.New("it has changed since it was checked, so the rest was not written; give a file that nothing else writes to")

// steadyFile reads a file several times, and fails rather than give a byte, or an end,
// that differs from the first time.
type steadyFile struct {
	file io.ReadSeeker
	seed maphash.Seed
	// sums has the hash of each block that has been read.
	sums []uint64

	// These describe the present pass.
	blocks int
	offset int64
	unread []byte // of buffer
	ended  bool
	buffer []byte
}

func newSteadyFile(file io.ReadSeeker) *steadyFile {
	return &steadyFile{file: file, seed: maphash.MakeSeed(), buffer: make([]byte, steadyBlockBytes)}
}

func (f *steadyFile) Read(p []byte) (int, error) {
	for len(f.unread) == 0 {
		if f.ended {
			return 0, io.EOF
		}
		if err := f.readBlock(); err != nil {
			return 0, err
		}
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}

// readBlock takes the first short block for the last, even an empty one.
func (f *steadyFile) readBlock() error {
	n, err := io.ReadFull(f.file, f.buffer)
	if f.offset += int64(n); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	sum := maphash.Bytes(f.seed, f.buffer[:n])
	if f.blocks == len(f.sums) {
		f.sums = append(f.sums, sum)
	} else if f.sums[f.blocks] != sum {
		return errFileChanged
	}
	f.blocks, f.unread, f.ended = f.blocks+1, f.buffer[:n], n < len(f.buffer)
	return nil
}

// rewind goes back to where the first pass began.
func (f *steadyFile) rewind() error {
	_, err := f.file.Seek(-f.offset, io.SeekCurrent)
	f.blocks, f.offset, f.unread, f.ended = 0, 0, nil, false
	return err
}
