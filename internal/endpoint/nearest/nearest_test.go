package nearest_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint/nearest"
)

const (
	silence = 1500 * time.Millisecond
	timeout = 10 * time.Second
)

type server struct {
	trip, work          time.Duration
	hung, unfit, closed atomic.Bool
	probes, served      atomic.Int64
}

func (s *server) Close() error {
	s.closed.Store(true)
	return nil
}

func (s *server) answer(ctx context.Context, after time.Duration) error {
	for pause.For(ctx, after); s.hung.Load() && pause.For(ctx, 10*time.Millisecond); {
	}
	return context.Cause(ctx)
}

var rules = nearest.Options[*server]{Silence: silence, Timeout: timeout, Probe: func(ctx context.Context, s *server) error {
	s.probes.Add(1)
	if err := s.answer(ctx, s.trip); err != nil || !s.unfit.Load() {
		return err
	}
	return nearest.ErrUnfit
}}

// world has three servers in each of three regions, the nearest first.
type world struct {
	*nearest.Set[*server]
	servers []*server
}

func newServers() (servers []*server) {
	for i := range 9 {
		servers = append(servers, &server{trip: []time.Duration{1, 10, 30}[i/3]*time.Millisecond + time.Duration(i)*100*time.Microsecond})
	}
	return servers
}

// inWorlds repeats a test, since each Set has an order of its own.
func inWorlds(t *testing.T, test func(*testing.T, *world)) {
	for range 10 {
		synctest.Test(t, func(t *testing.T) {
			w := &world{nearest.New(rules), newServers()}
			defer w.Close()
			for i, s := range w.servers {
				w.Add(nearest.Target[*server]{Key: fmt.Sprint(i), Endpoint: s})
			}
			test(t, w)
		})
	}
}

// request returns how long it took until a server answered.
func (w *world) request(patience time.Duration, spread bool) time.Duration {
	for began := time.Now(); ; {
		w.Await(context.Background())
		turn, _ := w.Pick(spread)
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		ctx, end := turn.Begin(ctx)
		err := turn.Endpoint.answer(ctx, turn.Endpoint.trip+turn.Endpoint.work)
		end(err == nil)
		if cancel(); err == nil {
			turn.Endpoint.served.Add(1)
			return time.Since(began)
		}
	}
}

// load returns the longest that any request took, and which servers answered.
func (w *world) load(d, patience time.Duration, callers int, spread bool) (longest time.Duration, used []int) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			for began := time.Now(); time.Since(began) < d; time.Sleep(50 * time.Millisecond) {
				took := w.request(patience, spread)
				mu.Lock()
				longest = max(longest, took)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	for i, s := range w.servers {
		if s.served.Swap(0) > 0 {
			used = append(used, i)
		}
	}
	return longest, used
}

func (w *world) hang(count int, hung bool) {
	for _, s := range w.servers[:count] {
		s.hung.Store(hung)
	}
}

func TestRequestsStayNearLeaveFourHungServersAtOnceAndComeBack(t *testing.T) {
	for _, c := range []struct {
		callers  int
		spread   bool
		patience time.Duration
	}{{1, false, timeout}, {1, true, timeout}, {5, true, timeout}, {1, false, 200 * time.Millisecond}} {
		inWorlds(t, func(t *testing.T, w *world) {
			want := func(when string, first, last int) {
				t.Helper()
				count := 1
				if c.spread {
					count = last - first + 1
				}
				if _, used := w.load(time.Second, c.patience, c.callers, c.spread); len(used) != count || used[0] < first || used[count-1] > last {
					t.Fatalf("%+v: %s, it used %v", c, when, used)
				}
			}
			w.load(time.Second, c.patience, c.callers, c.spread)
			want("at first", 0, 2)
			w.hang(4, true)
			if longest, _ := w.load(15*time.Second, c.patience, c.callers, c.spread); longest > silence+200*time.Millisecond {
				t.Errorf("%+v: a request took %v", c, longest)
			}
			want("while four hang", 4, 5)
			w.hang(4, false)
			w.load(5*time.Second, c.patience, c.callers, c.spread)
			want("at last", 0, 2)
		})
	}
}

func TestServersThatHangFromTheStartCostNoTime(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		w.hang(4, true)
		if longest, _ := w.load(15*time.Second, timeout, 2, true); longest > 30*time.Millisecond {
			t.Errorf("a request took %v", longest)
		}
	})
}

func TestARegionThatIsCutOffFromTheRestIsLeft(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		w.load(time.Second, timeout, 1, false)
		for _, s := range w.servers[:3] {
			s.work = time.Hour
			s.unfit.Store(true)
		}
		if took := w.request(timeout, false); took > silence+200*time.Millisecond {
			t.Errorf("the request took %v", took)
		}
	})
}

func TestSlowWorkAndAnOutageOfAllGiveUpNoRequest(t *testing.T) {
	const work = 8 * time.Second
	inWorlds(t, func(t *testing.T, w *world) {
		w.load(time.Second, timeout, 1, false)
		for _, s := range w.servers {
			s.work = work
		}
		time.AfterFunc(2*time.Second, func() { w.hang(9, true) })
		time.AfterFunc(6*time.Second, func() { w.hang(9, false) })
		if took := w.request(timeout, false); took > work+10*time.Millisecond {
			t.Errorf("the request took %v", took)
		}
	})
}

func TestALightClientProbesOnlyAtItsStart(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		for range 500 {
			w.request(timeout, false)
			time.Sleep(time.Minute)
		}
		for i, s := range w.servers {
			if got := s.probes.Load(); got != 2 {
				t.Errorf("server %d got %d probes", i, got)
			}
		}
	})
}

func TestANameIsFollowedThroughMovesAndFailingLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listed atomic.Pointer[[]byte]
		options := rules
		options.Lookup = func(ctx context.Context, _ string) (found []netip.Addr, err error) {
			numbers := listed.Load()
			if numbers == nil {
				<-ctx.Done()
				return nil, errors.New("the name server is dead")
			}
			for _, i := range *numbers {
				found = append(found, netip.AddrFrom4([4]byte{10, 0, 0, i}))
			}
			return found, nil
		}
		w := &world{nearest.New(options), newServers()}
		defer w.Close()
		w.Add(nearest.Target[*server]{Endpoint: new(server), Host: "weir.test", At: func(address netip.Addr, _ int) (*server, error) {
			return w.servers[address.As4()[3]], nil
		}})
		want := func(when string, server int) {
			t.Helper()
			longest, _ := w.load(time.Minute, timeout, 1, false)
			if _, used := w.load(time.Second, timeout, 1, false); longest > 2*time.Second || len(used) != 1 || used[0] != server {
				t.Fatalf("%s, it used %v, and a request took %v", when, used, longest)
			}
		}
		listed.Store(&[]byte{7})
		want("at first", 7)
		w.servers[7].hung.Store(true)
		listed.Store(&[]byte{8})
		want("after a move", 8)
		listed.Store(&[]byte{0, 3, 6})
		want("with several addresses", 0)
		listed.Store(nil)
		w.hang(1, true)
		want("with no name server", 3)
		if !w.servers[7].closed.Load() || !w.servers[8].closed.Load() {
			t.Error("an old address was not closed")
		}
	})
}
