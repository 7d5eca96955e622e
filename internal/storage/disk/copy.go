package disk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
)

const copyBytes = 1 << 20

// Copy writes a file to w as the drive holds it, since the page cache would hide damage. Zeros
// stand for its bad sectors, and it then ends with an error for which IsUnreadable is true.
func Copy(ctx context.Context, drive Drive, name string, w io.Writer) (unreadable error) {
	f, err := drive.OpenUncached(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	stored := storedFile{f, drive, name, size}
	buffer := aligned(int(min(size/probeBytes*probeBytes+probeBytes, copyBytes)))
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		length := min(int64(len(buffer)), size-offset)
		_, err := stored.ReadAt(buffer, offset)
		if errors.Is(err, syscall.EIO) {
			err = stored.copyAround(ctx, w, offset, offset+length)
		} else if err == nil {
			_, err = w.Write(buffer[:length])
		}
		if IsUnreadable(err) {
			unreadable, err = err, nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return unreadable
}

// storedFile reads whole blocks. To reach its end is no error.
type storedFile struct {
	uncached File
	drive    Drive
	name     string
	size     int64
}

func (s storedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	wanted := int(min(int64(len(p)), s.size-offset))
	if n, err = s.uncached.ReadAt(p, offset); n < wanted && !errors.Is(err, syscall.EIO) { // not every file system has such reads
		err = WithFile(s.drive, s.name, func(f File, _ int64) (err error) {
			n, err = f.ReadAt(p, offset)
			return err
		})
	}
	if n >= wanted {
		return n, nil
	}
	return n, err
}

// copyAround writes each block as it comes, since a drive may take seconds over every bad one.
func (s storedFile) copyAround(ctx context.Context, w io.Writer, offset, end int64) (unreadable error) {
	for block := alignedBlock(); offset < end && ctx.Err() == nil; offset += probeBytes {
		if _, err := ReadAt(othersFirst{s.drive, s.name}, s, block, offset); IsUnreadable(err) {
			unreadable = err
			clear(block)
		} else if err != nil {
			return err
		}
		if _, err := w.Write(block[:min(probeBytes, end-offset)]); err != nil {
			return err
		}
	}
	return unreadable
}

// othersFirst lists a file with bad sectors last, so that the search for a witness does not meet those again and again.
type othersFirst struct {
	Drive
	bad string
}

func (o othersFirst) List() ([]string, error) {
	names, err := o.Drive.List()
	if i := slices.Index(names, o.bad); i >= 0 {
		names = append(slices.Delete(names, i, i+1), o.bad)
	}
	return names, err
}
