package cpu

import (
	"cmp"
	"os"
	"syscall"
)

// turns hands out turns in rounds, first come first served. A round begins only
// after the runtime has polled the network, which it does when a core runs out
// of work. So an idle process never waits long for one, and in a busy process
// whatever takes no turns goes first.
type turns struct {
	free chan struct{}
	low  chan struct{} // asks for a round
	// ended is closed when there will be no more rounds.
	ended, stop chan struct{}
}

func newTurns(round int) (*turns, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	t := &turns{free: make(chan struct{}, round), low: make(chan struct{}, 1), ended: make(chan struct{}), stop: make(chan struct{})}
	go func() {
		defer close(t.ended)
		defer out.Close()
		defer in.Close()
		t.deal(out, in)
	}()
	return t, nil
}

// take waits for a turn. After close it returns at once.
func (t *turns) take() {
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

func (t *turns) close() {
	close(t.stop)
	<-t.ended
}

func (t *turns) runningLow() bool { return len(t.free) <= cap(t.free)/2 }

func (t *turns) askForRound() {
	select {
	case t.low <- struct{}{}:
	default:
	}
}

func (t *turns) deal(out, in *os.File) {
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
