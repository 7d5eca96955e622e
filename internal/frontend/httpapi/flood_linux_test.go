package httpapi

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

func TestAConnectionThatWasResetWhileItWaitedIsClosedAndCountsAsGivenUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var cores watchedCores
	accepting := &pacedListener{Listener: sockets.Listen(listener, singleWrite), server: &Server{Options: Options{Cores: &cores}}}
	d := &testServer{t: t, addr: listener.Addr().String()}
	dead, living := d.dial(rawWrite(goodWrite)), d.dial(rawWrite(goodWrite))
	check(t, dead.(*net.TCPConn).SetLinger(0))
	check(t, dead.Close())
	time.Sleep(4 * behindAfter)

	accepted, err := accepting.Accept()
	check(t, err)
	defer accepted.Close()
	if accepted.RemoteAddr().String() != living.LocalAddr().String() || cores.unheard.Load() != 1 {
		t.Errorf("it accepted %v, and counted %d as unheard", accepted.RemoteAddr(), cores.unheard.Load())
	}
}

// A probe waits in the kernel behind every earlier connection, so none of those may wait for the rounds.
func TestInAFloodAProbeIsAcceptedThoughTheRoundsHaveReadNothing(t *testing.T) {
	const writers = 4 * groupSize
	d := open(t, config.Limits{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	s := newServer(d.target, d.Options)
	r, err := newRounds(s, 1)
	check(t, err)
	defer r.set.Close()
	s.rounds = []*rounds{r}
	callers := &testServer{t: t, addr: listener.Addr().String()}
	for range writers {
		callers.dial(rawWrite(goodWrite))
	}
	probe := callers.dial("GET ")

	s.flood.seenAt.Store(new(time.Now().Add(time.Hour)))
	ending := time.AfterFunc(time.Minute, func() { s.flood.seenAt.Store(nil) })
	paced := &pacedListener{Listener: sockets.Listen(listener, singleWrite), server: s}
	accepting := clientListener{limits.New(config.Limits{Connections: writers + 1}).Listen(paced, 0), s}
	for from := ""; from != probe.LocalAddr().String(); { // a write whose bytes were late comes this way too
		c, err := accepting.Accept()
		check(t, err)
		from = c.RemoteAddr().String()
		c.Close()
	}
	if !ending.Stop() {
		t.Error("the probe was accepted only after the flood")
	}
	for _, c := range r.added {
		c.Close()
	}
}

func TestRoundsThatAreBehindAreAFloodOnlyWhileClientsGiveUp(t *testing.T) {
	for sinceGivingUp, flooded := range map[time.Duration]bool{0: true, floodMemory: false} {
		s := new(Server)
		s.countAnswers(1, 1)
		s.flood.noteBehind(s.flood.gaveUpAt.Load().Add(sinceGivingUp))
		if got := s.flood.seenAt.Load() != nil; got != flooded {
			t.Errorf("%v after a client gave up, flooded is %t", sinceGivingUp, got)
		}
	}
}

func TestAFloodTurnsAwayOnlyTheCheckInsThatReportABacklog(t *testing.T) {
	d := open(t, config.Limits{})
	status := func(request api.CheckIn) int {
		request.Gateway, request.TimeUS, request.Signature = "shop", 1, make([]byte, api.SignatureBytes)
		return d.post(api.PathCheckIn, "", marshal(t, request)).status
	}
	if got := status(api.CheckIn{Waiting: 9}); got != http.StatusOK {
		t.Errorf("with no flood, a report got %d", got)
	}
	d.flood.seenAt.Store(new(time.Now().Add(time.Hour))) // however long the test takes
	if got := status(api.CheckIn{Waiting: 9}); got != http.StatusTooManyRequests {
		t.Errorf("in a flood, a report got %d", got)
	}
	for _, needed := range []api.CheckIn{{}, {Waiting: 9, Expire: []api.ID{{1}}}, {Waiting: 9, Moved: true}, {Waiting: 9, Resending: api.ResendingPayments}} {
		if got := status(needed); got != http.StatusOK {
			t.Errorf("in a flood, %+v got %d", needed, got)
		}
	}
}
