// Package threads runs Go code on one thread for as long as one is enough.
//
// Whenever a goroutine wakes another, the runtime also wakes an idle thread to look for
// work. In a process that is often idle, that thread finds none and sleeps again, which
// was a quarter of a validator's CPU time. See journal/wake-ups.md.
package threads

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// lookEvery is about how long a sudden load has only one thread.
	lookEvery = 20 * time.Millisecond
	// Above these loads, in cores, work would queue for one thread. The first is of one
	// look, and the second is the mean of loadMemory looks.
	suddenLoad, lastingLoad = 0.8, 0.6
	loadMemory              = 16
)

var (
	most   atomic.Int64
	wanted = make(chan struct{}, 1)
)

// Most is how many threads can run Go code at once when the process is busy. Whatever is sized by the cores uses it.
func Most() int {
	if n := most.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// FollowLoad switches between one thread and Most, until ctx ends.
func FollowLoad(ctx context.Context) {
	all := Most()
	if all == 1 {
		return
	}
	most.Store(int64(all))
	defer runtime.GOMAXPROCS(all)
	var g gauge
	look := time.NewTimer(lookEvery)
	for at, used := time.Now(), cpuTime(); ; {
		threads := all
		select {
		case <-ctx.Done():
			return
		case <-wanted:
			g.mean = max(g.mean, 1)
		case <-look.C:
			elapsed, busy := time.Since(at), cpuTime()-used
			if at, used = at.Add(elapsed), used+busy; g.oneIsEnough(elapsed, busy) {
				threads = 1
			}
			look.Reset(lookEvery)
		}
		runtime.GOMAXPROCS(threads)
	}
}

// WantAll is for a caller that is about to share out more than a millisecond's work.
func WantAll() { pause.Wake(wanted) }

type gauge struct{ mean float64 }

// oneIsEnough takes the time since the last look, and the CPU time used in it. A look that
// is late waited for a thread that the system held up, so that time counts as load too.
func (g *gauge) oneIsEnough(elapsed, busy time.Duration) bool {
	load := float64(busy+elapsed-lookEvery) / float64(elapsed)
	g.mean += (load - g.mean) / loadMemory
	return load < suddenLoad && g.mean < lastingLoad
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
