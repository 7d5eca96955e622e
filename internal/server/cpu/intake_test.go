package cpu

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A pipe stands for a peer's socket. The runtime by itself would look at it only
// after the crowd, or after 10 ms.
func TestAPeersMessageOvertakesACrowdOfRequests(t *testing.T) {
	const crowd = 5000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	intake, err := NewIntake()
	if err != nil {
		t.Fatal(err)
	}
	defer intake.Close()
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()

	var served atomic.Int64
	var ready, done sync.WaitGroup
	arrive := make(chan struct{})
	ready.Add(crowd)
	done.Go(func() {
		if _, err := out.Read(make([]byte, 1)); err != nil || served.Load() > 4*requestsPerMillisecond {
			t.Errorf("the message was read after %d requests: %v", served.Load(), err)
		}
	})
	for range crowd {
		done.Go(func() {
			ready.Done()
			<-arrive
			if intake.Enter(); served.Add(1) == 1 {
				_, _ = in.Write([]byte{1}) // the reader would wait for ever
			}
		})
	}
	ready.Wait()
	close(arrive)
	done.Wait()
}

func TestAnswersThatGoUnheardLengthenAWaitButMakeNone(t *testing.T) {
	var d Intake
	d.Answered(100*answerMemory, 75*answerMemory)
	if got := d.Wait(); got != 0 {
		t.Errorf("with idle cores, the wait is %v", got)
	}
	d.Accepted(time.Second)
	d.unaccepted.endedAfter.Add(int64(time.Hour)) // so that a slow host does not forget it
	if got := d.Wait(); got < 3500*time.Millisecond || got > 4*time.Second {
		t.Errorf("a second's wait counts as %v, with three answers in four unheard", got)
	}
}
