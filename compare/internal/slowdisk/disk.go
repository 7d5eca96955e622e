// Package slowdisk runs an unmodified Linux program on a slow disk.
//
// A seccomp filter hands the program's fsync and fdatasync calls to this
// process, which answers each after a delay and in place of the real call. So
// nothing is durable. A sync is charged for the bytes written to that file since
// its last one. Stores through mmap, O_SYNC writes and files that are never
// synced cost nothing.
package slowdisk

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Speed is how slow a disk is.
type Speed struct {
	// Sync is the fixed cost of a sync. Syncs that run together pay it together.
	Sync time.Duration `yaml:"sync" json:"sync"`
	// MiBPerSecond is shared by all syncs. Zero is no limit.
	MiBPerSecond float64 `yaml:"mib_per_s" json:"mib_per_s"`
}

// Reference is the disk that Weir's month-end figures are stated for.
var Reference = Speed{Sync: 2 * time.Millisecond, MiBPerSecond: 11}

// Check refuses a speed that no disk has.
func (s Speed) Check() error {
	if s.Sync < 0 || !(s.MiBPerSecond >= 0) || math.IsInf(s.MiBPerSecond, 0) {
		return errors.New("a disk's sync time and rate must be zero or more")
	}
	return nil
}

func (s Speed) String() string {
	if s.MiBPerSecond == 0 {
		return fmt.Sprintf("%v syncs", s.Sync)
	}
	return fmt.Sprintf("%v syncs at %v MiB/s", s.Sync, s.MiBPerSecond)
}

// Disk is one machine's disk. It must not be copied after its first use.
type Disk struct {
	Speed

	mu        sync.Mutex
	busyUntil time.Time
}

// turnBytes lets a small sync pass a large one, as on a real disk.
const turnBytes = 64 << 10

func (d *Disk) sync(bytes int64) {
	at := time.Now().Add(d.Sync)
	sleepUntil(at)
	for ; bytes > 0 && d.MiBPerSecond > 0; bytes -= turnBytes {
		at = d.takeTurn(at, min(bytes, turnBytes))
		sleepUntil(at)
	}
}

// takeTurn books the disk from ready on, and returns when the bytes are written.
func (d *Disk) takeTurn(ready time.Time, bytes int64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.busyUntil.Before(ready) {
		d.busyUntil = ready
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(float64(bytes) / (d.MiBPerSecond * (1 << 20)) * float64(time.Second)))
	return d.busyUntil
}

// sleepUntil avoids time.Sleep, which an idle process rounds up to a millisecond.
func sleepUntil(t time.Time) {
	for wait := time.Until(t); wait > 0; wait = time.Until(t) {
		spec := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&spec, nil) // a signal only cuts it short
	}
}
