package cli

// An empty pipe looks the same to its writer whether the reader waits for more or hangs. But /proc shows where the reader sleeps.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// watchReaders returns a test of whether a pipe's readers are all seen to do something else than wait for it. That is false if none
// can be seen, as in another container, and for an event loop, which waits and works at once. The test is for one goroutine at a time.
func watchReaders(pipe *os.File) (atWork func() bool) {
	info, err := pipe.Stat()
	if err != nil || info.Mode()&fs.ModeNamedPipe == 0 {
		return nil
	}
	name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", pipe.Fd()))
	if err != nil {
		return nil
	}
	var lastWaiting string // which spares a search of every process
	return func() bool {
		if r, reads := readerAt(lastWaiting, name); reads && r.mayWait() {
			return false
		}
		processes, _ := filepath.Glob("/proc/[0-9]*")
		seen := false
		for _, process := range processes {
			if r, reads := readerAt(process, name); reads && r.mayWait() {
				lastWaiting = process
				return false
			} else if reads {
				seen = true
			}
		}
		return seen
	}
}

// pipeReader is a process that has a pipe open for reading.
type pipeReader struct {
	// process is its folder in /proc.
	process     string
	descriptors []uint64
	eventLoop   bool
	// otherPipes are what else it could be reading.
	otherPipes bool
}

func readerAt(process, pipe string) (r pipeReader, reads bool) {
	if r.process = process; process == "" {
		return r, false
	}
	var epolled string
	entries, _ := os.ReadDir(process + "/fd") // which fails for another user's
	for _, entry := range entries {
		target, _ := os.Readlink(process + "/fd/" + entry.Name())
		if target == "anon_inode:[eventpoll]" {
			epolled += procText(process + "/fdinfo/" + entry.Name())
		} else if target == pipe || strings.HasPrefix(target, "pipe:") {
			r.notePipe(entry.Name(), target == pipe)
		}
	}
	for line := range strings.Lines(epolled) {
		var descriptor uint64
		if _, err := fmt.Sscanf(line, "tfd: %d", &descriptor); err == nil && slices.Contains(r.descriptors, descriptor) {
			r.eventLoop = true
		}
	}
	return r, len(r.descriptors) > 0
}

func (r *pipeReader) notePipe(name string, ours bool) {
	var position, flags uint64
	descriptor, _ := strconv.ParseUint(name, 10, 64)
	_, err := fmt.Sscanf(procText(r.process+"/fdinfo/"+name), "pos: %d\nflags: %o", &position, &flags)
	switch {
	case err != nil || flags&unix.O_ACCMODE == unix.O_WRONLY:
	case !ours:
		r.otherPipes = true
	default:
		r.descriptors, r.eventLoop = append(r.descriptors, descriptor), r.eventLoop || flags&unix.O_NONBLOCK != 0
	}
}

func (r *pipeReader) mayWait() bool {
	threads, _ := filepath.Glob(r.process + "/task/*")
	return r.eventLoop || slices.ContainsFunc(threads, r.threadMayRead) || slices.ContainsFunc(threads, hasHiddenChild)
}

func (r *pipeReader) threadMayRead(thread string) bool {
	if waits, seen := sleepsOn(thread, r.descriptors); seen {
		return waits
	}
	// The kernel's function does not say which pipe it is.
	return !r.otherPipes && sleepsIn(thread, "pipe_read", "pipe_wait") || sleepsInPoll(thread) || !namesSleeps()
}

// hasHiddenChild reports whether a thread has started another user's program, which may be the true reader.
func hasHiddenChild(thread string) bool {
	return slices.ContainsFunc(strings.Fields(procText(thread+"/children")), func(child string) bool {
		_, err := os.ReadDir("/proc/" + child + "/fd")
		// The files of one that has ended are hidden too.
		return errors.Is(err, fs.ErrPermission) && procText("/proc/"+child+"/cmdline") != ""
	})
}
