package limits

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/config"
)

func TestLeasesDrawOnlyPastTheirAllowance(t *testing.T) {
	const limit = 4 * Allowance
	random, budget := rand.New(rand.NewPCG(1, 1)), New(config.Limits{BufferedBytes: limit})
	leases, held := [3]Lease{budget.Bytes.Lease(), budget.Bytes.Lease(), budget.Bytes.Lease()}, [3]int{}
	total := func() (sum int64) {
		for _, n := range held {
			sum += int64(max(0, n-Allowance))
		}
		return sum
	}
	for range 10_000 {
		i := random.IntN(len(leases))
		if n := random.IntN(2 * Allowance); n <= held[i] {
			leases[i].Shrink(n)
			held[i] -= n
		} else if held[i] += 2 * n; leases[i].Grow(2*n) != (total() <= limit) {
			t.Fatalf("Grow was wrong to make the leases %v", held)
		} else if total() > limit {
			held[i] -= 2 * n
		}
		if budget.Bytes.Used() != total() {
			t.Fatalf("%d bytes are charged for %v", budget.Bytes.Used(), held)
		}
	}
	if budget.Bytes.Refusals() == 0 {
		t.Error("the limit was never reached")
	}
}

func TestBuffersFitAndStayInTheirClass(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		n := random.IntN(1 << random.IntN(18))
		b := GetBuffer(n)
		if len(*b) != 0 || cap(*b) < BufferSize(n) || cap(*b) >= 2*BufferSize(n) || BufferSize(n) < n {
			t.Fatalf("for %d bytes got length %d and capacity %d", n, len(*b), cap(*b))
		}
		*b = append(*b, make([]byte, random.IntN(2*n+1))...)
		PutBuffer(b)
	}
}

func TestLaneBoundsItsWork(t *testing.T) {
	const work = 10 * time.Millisecond
	for name, c := range map[string]struct {
		rest, readers int
		writes        uint64 // between one turn and the next
		min, max      time.Duration
	}{
		"slots share the work":         {0, 10, 1, 50 * work, 50 * work},
		"a crowd rests for writes":     {3, 10, 1, 180 * work, 200 * work},
		"but not on an idle log":       {3, 10, 0, 50 * work, 50 * work},
		"and a lone reader never does": {3, 1, 1, 10 * work, 10 * work},
	} {
		synctest.Test(t, func(t *testing.T) {
			lane, start := newLane(2, c.rest), time.Now()
			var readers sync.WaitGroup
			var running atomic.Int32
			var last atomic.Uint64
			for range c.readers {
				readers.Go(func() {
					for range 10 {
						_ = lane.Run(t.Context(), last.Add(c.writes), func() uint64 {
							if running.Add(1) > 2 {
								t.Errorf("%s: more readers than slots", name)
							}
							time.Sleep(work)
							running.Add(-1)
							return 500
						})
					}
				})
			}
			readers.Wait()
			if took := time.Since(start); took < c.min || took > c.max {
				t.Errorf("%s: took %v of simulated time", name, took)
			}
		})
	}
}

func TestLaneGivesUpWithItsContext(t *testing.T) {
	lane := newLane(1, 0)
	ctx, cancel := context.WithCancel(t.Context())
	_ = lane.Run(ctx, 0, func() uint64 {
		cancel()
		if err := lane.Run(ctx, 0, func() uint64 { t.Error("ran without a slot"); return 0 }); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		return 0
	})
}

// pipeListener hands out pipes, after it has once run out of descriptors.
type pipeListener struct {
	net.Listener
	failed  bool
	clients []net.Conn
	most    int
}

func (l *pipeListener) Accept() (net.Conn, error) {
	switch {
	case !l.failed:
		l.failed = true
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	case len(l.clients) == l.most:
		return nil, net.ErrClosed
	}
	client, server := net.Pipe()
	l.clients = append(l.clients, client)
	return server, nil
}

func TestListenerAdmitsThenTellsThenCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, pipes := New(config.Limits{Connections: 1}), &pipeListener{most: 3}
		listener, start := budget.Listen(pipes, 1), time.Now()
		var accepted []*Conn
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			accepted = append(accepted, c.(*Conn))
		}
		if len(accepted) != 2 || accepted[0].Surplus() || !accepted[1].Surplus() {
			t.Fatalf("accepted %+v", accepted)
		}
		for _, c := range []struct {
			client int
			closed time.Duration
		}{{2, acceptBackoff}, {1, acceptBackoff + surplusLife}} {
			if _, err := io.ReadAll(pipes.clients[c.client]); err != nil || time.Since(start) != c.closed {
				t.Errorf("client %d was closed after %v: %v", c.client, time.Since(start), err)
			}
		}
		accepted[0].Close()
		accepted[0].Close()
		if used := budget.Connections.Used(); used != 0 {
			t.Errorf("%d connections are counted", used)
		}
	})
}

func TestASilentSurplusConnectionMakesWayForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := &pipeListener{most: 4, failed: true}
		listener := New(config.Limits{Connections: 1}).Listen(pipes, 2)
		var accepted []net.Conn
		for range pipes.most {
			c, err := listener.Accept()
			if err != nil {
				t.Fatalf("after %d connections: %v", len(accepted), err)
			}
			accepted = append(accepted, c)
			time.Sleep(surplusTurn)
		}
		start := time.Now()
		if _, err := io.ReadAll(pipes.clients[1]); err != nil || time.Since(start) != 0 {
			t.Errorf("the oldest was closed after %v: %v", time.Since(start), err)
		}
		accepted[1].Close()
		if used := listener.surplus.Used(); used != 2 {
			t.Errorf("%d surplus connections are counted", used)
		}
		for _, c := range accepted {
			c.Close()
		}
	})
}
