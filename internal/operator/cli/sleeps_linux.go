package cli

// What a thread of another process sleeps on, as far as /proc shows it.

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// mostPolled bounds the look at a poll's list, whose entries have pollBytes each.
const mostPolled, pollBytes = 4096, 8

// sleepsOn reports whether a thread waits for input on one of some descriptors. Many hosts show that only to a parent.
func sleepsOn(thread string, descriptors []uint64) (waits, seen bool) {
	text := procText(thread + "/syscall")
	var call, first, second uint64
	if _, err := fmt.Sscan(text, &call, &first, &second); err != nil { // it is running, if there is any text
		return false, text != ""
	}
	// Only older processors have these two.
	oldPoll, oldSelect := runtime.GOARCH == "amd64" && call == 7, runtime.GOARCH == "amd64" && call == 23
	switch {
	case call == unix.SYS_READ, call == unix.SYS_READV, call == unix.SYS_SPLICE:
		return slices.Contains(descriptors, first), true
	case call == unix.SYS_PPOLL, oldPoll, call == unix.SYS_RESTART_SYSCALL && sleepsInPoll(thread):
		list, seen := memoryOf(thread, first, min(second, mostPolled)*pollBytes)
		for entry := range slices.Chunk(list, pollBytes) {
			waits = waits || slices.Contains(descriptors, uint64(binary.NativeEndian.Uint32(entry)))
		}
		return waits, seen
	case (call == unix.SYS_PSELECT6 || oldSelect) && second != 0:
		set, seen := memoryOf(thread, second, (min(first, mostPolled)+7)/8)
		return slices.ContainsFunc(descriptors, func(d uint64) bool { return d/8 < uint64(len(set)) && set[d/8]>>(d%8)&1 == 1 }), seen
	}
	return false, true
}

// memoryOf needs the same right as a look at the thread's call.
func memoryOf(thread string, address, bytes uint64) (memory []byte, seen bool) {
	file, err := os.Open(thread + "/mem") //nolint:gosec // the path is of /proc
	if err != nil {
		return nil, false
	}
	defer file.Close()
	memory = make([]byte, bytes)
	if _, err := file.ReadAt(memory, int64(address)); err != nil {
		return nil, false
	}
	return memory, true
}

func sleepsInPoll(thread string) bool {
	return sleepsIn(thread, "do_select", "do_sys_poll", "poll_schedule_timeout")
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
