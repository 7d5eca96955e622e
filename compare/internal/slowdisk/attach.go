package slowdisk

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Attach puts every process that the calling thread starts on d. The caller
// must have locked its goroutine to the thread, and must never unlock it.
//
// Unsynced bytes are the lengths of pwrite calls plus the advance of the file's
// offset. With onlyAppends they are the file's growth, which spares a program
// that calls pwrite for every record a trap each time.
func (d *Disk) Attach(onlyAppends bool) error {
	syscalls := []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC}
	if !onlyAppends {
		syscalls = append(syscalls, unix.SYS_PWRITE64)
	}
	calls, err := trap(syscalls)
	if err != nil {
		return err
	}
	go d.serve(calls, onlyAppends)
	return nil
}

// fileID includes the birth time because inode numbers are used again.
type fileID struct {
	inode uint64
	born  unix.StatxTimestamp
}

type fileState struct {
	written int64 // by pwrite, since the last sync
	end     int64 // the size or the offset at the last sync
}

func (d *Disk) serve(calls listener, onlyAppends bool) {
	defer calls.file.Close()
	var syncs sync.WaitGroup
	defer syncs.Wait()
	files := map[fileID]fileState{}
	for c, ok := calls.next(); ok; c, ok = calls.next() {
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, c.procPath("fd"), 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat) != nil {
			calls.allow(c) // the kernel will tell the caller of its bad descriptor
			continue
		}
		id := fileID{stat.Ino, stat.Btime}
		file := files[id]
		if c.number == unix.SYS_PWRITE64 {
			file.written += int64(c.args[2])
			files[id] = file
			calls.allow(c)
			continue
		}
		var end int64
		switch {
		case stat.Mode&unix.S_IFMT != unix.S_IFREG:
		case onlyAppends:
			end = int64(stat.Size)
		default:
			end = c.offset()
		}
		files[id] = fileState{end: end}
		syncs.Go(func() {
			d.sync(file.written + max(end-file.end, 0))
			calls.succeed(c)
		})
	}
}

// procPath names the call's descriptor in one of /proc's folders.
func (c call) procPath(folder string) string {
	return fmt.Sprintf("/proc/%d/%s/%d", c.thread, folder, c.args[0])
}

// offset is that of the call's descriptor, or zero if its process has gone.
func (c call) offset() (offset int64) {
	if info, err := os.ReadFile(c.procPath("fdinfo")); err == nil {
		_, _ = fmt.Sscanf(string(info), "pos: %d", &offset)
	}
	return offset
}
