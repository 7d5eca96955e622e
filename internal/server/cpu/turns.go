package cpu

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// turns hands out turns in rounds, first come first served. A round begins only
// after the runtime has polled the network, which it does when a core runs out
// of work. So an idle process never waits long for one, and in a busy process
// whatever takes no turns goes first.
type turns struct {
	round int64
	free  *semaphore.Weighted
	taken atomic.Int64  // since the round began
	low   chan struct{} // asks for a round

	dealing context.Context
	close   context.CancelFunc
}

func newTurns(round int) (*turns, error) {
	polls, err := newPollWaiter()
	if err != nil {
		return nil, err
	}
	t := &turns{round: int64(round), free: semaphore.NewWeighted(int64(round)), low: make(chan struct{}, 1)}
	t.dealing, t.close = context.WithCancel(context.Background())
	go t.deal(polls)
	return t, nil
}

// take waits for n turns, which must be at most half a round: whoever it then
// waits behind has asked for the next. After close it returns at once.
func (t *turns) take(n int64) {
	if t.free.Acquire(t.dealing, n) == nil && t.taken.Add(n) >= t.round/2 {
		select {
		case t.low <- struct{}{}:
		default:
		}
	}
}

func (t *turns) deal(polls *pollWaiter) {
	defer polls.close()
	defer t.close() // without rounds, work is merely unordered
	for {
		select {
		case <-t.low:
		case <-t.dealing.Done():
			return
		}
		if polls.await() != nil {
			return
		}
		t.free.Release(t.taken.Swap(0))
	}
}

// pollWaiter is the two ends of a pipe.
type pollWaiter struct{ out, in *os.File }

func newPollWaiter() (*pollWaiter, error) {
	out, in, err := os.Pipe()
	return &pollWaiter{out, in}, err
}

func (w *pollWaiter) close() {
	w.out.Close()
	w.in.Close()
}

// await returns after the runtime's next poll of the network. It makes the
// pipe readable, but asks the runtime to say so.
func (w *pollWaiter) await() error {
	raw, err := w.out.SyscallConn()
	if err != nil {
		return err
	}
	var token [1]byte
	var failure error
	written := false
	err = raw.Read(func(fd uintptr) (done bool) {
		if written {
			_, failure = syscall.Read(int(fd), token[:])
			return true
		}
		_, failure = w.in.Write(token[:])
		written = true
		return failure != nil
	})
	return cmp.Or(err, failure)
}
