package cli

// An empty pipe looks the same to its writer whether the reader waits for more or hangs. But /proc shows where the reader sleeps.

import (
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
	// otherPipes and sockets are what else it could be waiting for.
	otherPipes, sockets bool
}

func readerAt(process, pipe string) (r pipeReader, reads bool) {
	if r.process = process; process == "" {
		return r, false
	}
	entries, _ := os.ReadDir(process + "/fd") // which fails for another user's
	for _, entry := range entries {
		target, _ := os.Readlink(process + "/fd/" + entry.Name())
		if r.sockets = r.sockets || strings.HasPrefix(target, "socket:"); target != pipe && !strings.HasPrefix(target, "pipe:") {
			continue
		}
		var position, flags uint64
		descriptor, _ := strconv.ParseUint(entry.Name(), 10, 64)
		_, err := fmt.Sscanf(procText(process+"/fdinfo/"+entry.Name()), "pos: %d\nflags: %o", &position, &flags)
		switch {
		case err != nil || flags&unix.O_ACCMODE == unix.O_WRONLY:
		case target != pipe:
			r.otherPipes = true
		default:
			r.descriptors, r.eventLoop = append(r.descriptors, descriptor), r.eventLoop || flags&unix.O_NONBLOCK != 0
		}
	}
	return r, len(r.descriptors) > 0
}

func (r pipeReader) mayWait() bool {
	threads, _ := filepath.Glob(r.process + "/task/*")
	return r.eventLoop || slices.ContainsFunc(threads, r.threadMayRead) ||
		!r.otherPipes && !r.sockets && sleepsIn(r.process, "do_select", "do_sys_poll", "poll_schedule_timeout") // as a read with a time limit does
}

func (r pipeReader) threadMayRead(thread string) bool {
	var call, descriptor uint64
	if text := procText(thread + "/syscall"); text != "" {
		_, err := fmt.Sscan(text, &call, &descriptor)
		return err == nil && slices.Contains([]uint64{unix.SYS_READ, unix.SYS_READV, unix.SYS_SPLICE}, call) && slices.Contains(r.descriptors, descriptor)
	}
	// Many hosts show that only to a parent. The kernel's function does not say which pipe it is.
	return !r.otherPipes && sleepsIn(thread, "pipe_read", "pipe_wait") || !namesSleeps()
}

func sleepsIn(thread string, functions ...string) bool {
	function := procText(thread + "/wchan")
	return slices.ContainsFunc(functions, func(part string) bool { return strings.Contains(function, part) })
}

// namesSleeps is false of kernels that give 0 for every thread. Some of this program's own are always asleep.
func namesSleeps() bool {
	threads, _ := filepath.Glob("/proc/self/task/*")
	return slices.ContainsFunc(threads, func(thread string) bool { return len(procText(thread+"/wchan")) > 1 })
}

// procText is empty if the file is hidden, or its process has ended.
func procText(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}
