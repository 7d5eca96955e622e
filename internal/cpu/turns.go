// Package cpu keeps clients' work from starving a validator's protocol.
//
// Go has no priorities. Once requests fill the run queues, every message from a
// peer waits behind them, commits slow down, and flow control takes that for a
// slow disk. So requests wait here instead, and are let through about a
// millisecond's work at a time, whenever the runtime has nothing else to run.
package cpu

import (
	"cmp"
	"os"
	"runtime"
	"syscall"
)

// Turns hands out turns in rounds, first come first served. A round begins only
// after the runtime has polled the network, which it does when a core runs out
// of work. So an idle process never waits long for one, and in a busy process
// whatever takes no turns goes first. Two Turns share the cores equally.
type Turns struct {
	free chan struct{}
	low  chan struct{} // asks for a round
	// ended is closed when there will be no more rounds.
	ended, stop chan struct{}
}

// NewTurns returns Turns for work of which perMillisecond units take one core
// about a millisecond.
func NewTurns(perMillisecond int) (*Turns, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	// Rounds follow one another, so on many cores each must be longer.
	round := perMillisecond * max(1, runtime.GOMAXPROCS(0)/4)
	t := &Turns{free: make(chan struct{}, round), low: make(chan struct{}, 1), ended: make(chan struct{}), stop: make(chan struct{})}
	go func() {
		defer close(t.ended)
		defer out.Close()
		defer in.Close()
		t.deal(out, in)
	}()
	return t, nil
}

// Take waits for a turn. After Close it returns at once.
func (t *Turns) Take() {
	select {
	case <-t.free:
		if t.runningLow() {
			t.askForRound()
		}
	default:
		t.askForRound()
		select {
		case <-t.free:
		case <-t.ended:
		}
	}
}

// Close lets every waiter through.
func (t *Turns) Close() {
	close(t.stop)
	<-t.ended
}

func (t *Turns) runningLow() bool { return len(t.free) <= cap(t.free)/2 }

func (t *Turns) askForRound() {
	select {
	case t.low <- struct{}{}:
	default:
	}
}

func (t *Turns) deal(out, in *os.File) {
	for {
		select {
		case <-t.low:
		case <-t.stop:
			return
		}
		if awaitPoll(out, in) != nil {
			return // without rounds, work is merely unordered
		}
		for range cap(t.free) {
			select {
			case t.free <- struct{}{}:
			default:
			}
		}
		if t.runningLow() {
			t.askForRound()
		}
	}
}

// awaitPoll returns after the runtime's next poll of the network. It makes a
// pipe readable, but asks the runtime to say so.
func awaitPoll(out, in *os.File) error {
	raw, err := out.SyscallConn()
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
		_, failure = in.Write(token[:])
		written = true
		return failure != nil
	})
	return cmp.Or(err, failure)
}
