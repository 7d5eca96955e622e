package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

const healthCheck = "GET /healthz HTTP/1.1\r\nHost: weir\r\n\r\n"

// largeWrite is a single write that the rounds leave to fasthttp.
var largeWrite = rawWrite(goodWrite + strings.Repeat(" ", maxPlainBody))

// caller is one connection of a client's.
type caller struct {
	net.Conn
	t       testing.TB
	answers *bufio.Reader
}

func (d *testServer) call() *caller {
	c := d.dial("")
	if d.TLS != nil {
		secure := d.client.Transport.(*http.Transport).TLSClientConfig.Clone()
		secure.ServerName = "127.0.0.1"
		c = tls.Client(c, secure)
	}
	return &caller{c, d.t, bufio.NewReader(c)}
}

// callInRounds returns a connection that has had one write, and so has left fasthttp.
func (d *testServer) callInRounds() *caller {
	c := d.call()
	c.send(rawWrite(goodWrite))
	c.next()
	return c
}

func (c *caller) send(parts ...string) {
	for _, part := range parts {
		if _, err := io.WriteString(c, part); err != nil {
			c.t.Error(err)
		}
		runtime.Gosched()
	}
}

// next returns the next final answer, or a status of zero at the connection's end.
func (c *caller) next() answer {
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusContinue {
		return c.next()
	}
	body, _ := io.ReadAll(response.Body) // a short one fails its comparison
	if response.Header.Get("Date") != "" {
		response.Header.Set("Date", "now")
	}
	response.Header.Set("Closes", fmt.Sprint(response.Close))
	return answer{response.StatusCode, response.Header, body}
}

func withAndWithoutTLS(t *testing.T, test func(t *testing.T, d *testServer)) {
	t.Run("plain", func(t *testing.T) { test(t, open(t, config.Limits{})) })
	t.Run("TLS", func(t *testing.T) { test(t, openSecured(t, config.Limits{})) })
}

func TestARequestGetsTheSameAnswerInTheRoundsAsFromFasthttp(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d *testServer) {
		good := rawWrite(goodWrite)
		changed := func(old, to string) string { return strings.Replace(good, old, to, 1) }
		inRounds := map[string]bool{
			good:                            true,
			rawWrite(goodWrite, goodReport): true,
			rawWrite(goodWrite, "Connection: close\r\n"):                                true,
			rawWrite(goodWrite, api.HeaderProxy+": "+api.ProxyResent+"\r\n"):            true,
			rawWrite(goodWrite, api.HeaderProxy+": "+api.ProxyReroutes+"\r\n"):          true,
			rawWrite(goodWrite, api.HeaderLog+": "+d.fake.Info().LogID.String()+"\r\n"): true,
		}
		for _, other := range []string{
			rawWrite(goodWrite, badReport), rawWrite(goodWrite, api.HeaderLog+": "+api.LogID{9}.String()+"\r\n"),
			rawWrite(goodWrite, "Expect: 100-continue\r\n"),
			rawWrite(goodWrite, "Content-Length: 2\r\n"), rawWrite(goodWrite, "Transfer-Encoding: chunked\r\n"),
			rawWrite(goodWrite, "Long: "+strings.Repeat("x", maxHeaderBytes)+"\r\n"), rawWrite(goodWrite, "bad header\r\n"),
			rawWrite("\ufeff" + goodWrite), rawWrite(goodWrite + strings.Repeat(" ", maxPlainBody)), rawWrite(""), rawWrite("{}"), rawWrite("{"),
			changed("HTTP/1.1", "HTTP/1.0"), changed("POST", "PUT"), changed("/write", "/writes"), changed("/write", "/write?x"),
			changed("Host: weir\r\n", ""), changed("Host: ", "Host: a@"), changed("Host: weir", "Host: weir:port"), healthCheck,
		} {
			inRounds[other] = false
		}
		noLeader := api.Result{Outcome: api.Refused, Reason: api.NoLeader, Scope: api.ScopeCluster, RetryAfterMS: 1500}
		for _, result := range []*api.Result{&committed, &refused, &noLeader} {
			d.fake.Answer.Store(result)
			for request, wantRounds := range inRounds {
				stays, fresh, moved := d.call(), d.call(), d.callInRounds()
				stays.send(healthCheck)
				stays.next()
				before := d.fake.Grouped.Load()
				stays.send(request)
				want := stays.next()
				for _, c := range []*caller{fresh, moved} {
					c.send(request)
					if got := c.next(); want.status == 0 || !reflect.DeepEqual(got, want) {
						t.Errorf("%.150q\n got %d %v %s\nwant %d %v %s", request, got.status, got.header, got.body, want.status, want.header, want.body)
					}
					c.Close()
				}
				if got := d.fake.Grouped.Load() - before; got != map[bool]int64{true: 2}[wantRounds] {
					t.Errorf("%.150q was served in the rounds %d times of three", request, got)
				}
				stays.Close()
			}
		}
	})
}

func TestEachAnswerReachesItsOwnRequestHoweverRequestsAreCutOrMixed(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d *testServer) {
		var (
			callers sync.WaitGroup
			told    sync.Map // payloads by position
		)
		for seed := range uint64(3 * groupSize) {
			c := d.call()
			callers.Go(func() {
				defer c.Close()
				random := rand.New(rand.NewPCG(seed, 2))
				for turn := range 30 {
					var text string
					var payloads [][]byte // nil for a request that is no write
					for i := range 1 + random.IntN(8)/6*random.IntN(4) {
						w := servicetest.Writes(1, 0)[0]
						if random.IntN(10) == 0 {
							text += healthCheck
							w.Payload = nil
						} else {
							w.Payload = bytes.Repeat(fmt.Appendln(nil, seed, turn, i), 1+random.IntN(1<<random.IntN(11)))
							text += rawWrite(marshal(t, w))
						}
						payloads = append(payloads, w.Payload)
					}
					cut := min(random.IntN(4*len(text)), len(text))
					c.send(text[:cut], text[cut:])
					for _, payload := range payloads {
						a := c.next()
						if a.status != http.StatusOK {
							t.Errorf("caller %d got %d %s", seed, a.status, a.body)
							return
						}
						if payload != nil {
							told.Store(decode[api.Result](t, a.body).Position, payload)
						}
					}
				}
			})
		}
		callers.Wait()
		for _, r := range d.fake.Records() {
			if payload, ok := told.Load(r.Position); !ok || !bytes.Equal(payload.([]byte), r.Payload) {
				t.Fatalf("position %d holds %.30q, and was told to the sender of %.30q", r.Position, r.Payload, payload)
			}
		}
		if d.fake.Grouped.Load() == 0 {
			t.Error("no write went through the rounds")
		}
	})
}

func TestAClientThatReadsLateHoldsUpNobodyAndLosesNoAnswer(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d *testServer) {
		long := refused
		long.Message = strings.Repeat("x", 8<<10)
		d.fake.Answer.Store(&long)
		late, other := d.callInRounds(), d.callInRounds()
		sent := 0
		for ; sent < 300; sent++ { // far more than the sockets' buffers hold
			late.send(rawWrite(goodWrite))
			for range 2 {
				if other.send(rawWrite(goodWrite)); other.next().status != refused.HTTPStatus() {
					t.Fatal("the other client got no answer")
				}
			}
		}
		for i := range sent {
			if a := late.next(); decode[api.Result](t, a.body) != long {
				t.Fatalf("answer %d is %.100s", i, a.body)
			}
		}
	})
}

func TestAConnectionInTheRoundsFreesItsPlaceWhenItEnds(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d *testServer) {
		idle, waiting, halfClosed, cut := d.callInRounds(), d.callInRounds(), d.callInRounds(), d.callInRounds()
		release := d.fake.Hold()
		waiting.send(rawWrite(goodWrite))
		halfClosed.send(rawWrite(goodWrite))
		cut.send(rawWrite(goodWrite)[:100])
		check(t, halfClosed.Conn.(interface{ CloseWrite() error }).CloseWrite())
		servicetest.Eventually(t, "both writes to be taken", func() bool { return len(d.fake.Records()) == 6 })
		for _, c := range []*caller{idle, waiting, cut} {
			check(t, c.Close())
		}
		release()
		if a := halfClosed.next(); a.status != http.StatusOK {
			t.Errorf("a client that had finished sending got %d", a.status)
		}
		servicetest.Eventually(t, "their places to be freed", func() bool { return d.Budget.Connections.Used() == 0 })
	})
}

func TestShutdownAnswersTheRoundsWritesAndClosesTheRest(t *testing.T) {
	d := open(t, config.Limits{})
	idle, waiting := d.callInRounds(), d.callInRounds()
	release := d.fake.Hold()
	waiting.send(rawWrite(goodWrite))
	servicetest.Eventually(t, "the write to be taken", func() bool { return len(d.fake.Records()) == 3 })
	stopped := make(chan error)
	go func() { stopped <- d.Shutdown(context.Background()) }()
	if a := idle.next(); a.status != 0 {
		t.Errorf("an idle connection got %d", a.status)
	}
	release()
	if a := waiting.next(); a.status != http.StatusOK || a.header.Get("Closes") != "true" {
		t.Errorf("the write got %d %v", a.status, a.header)
	}
	check(t, <-stopped)
}

func TestAConnectionThatLiesIdleAfterALargeWriteGivesUpItsBuffers(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d *testServer) {
		t.Parallel()
		c := d.call()
		for range 2 {
			if c.send(largeWrite); c.next().status != http.StatusOK {
				t.Fatal("a large write was not taken")
			}
			servicetest.Eventually(t, "fasthttp to let go", func() bool { return d.http.GetCurrentConcurrency() == 0 })
		}
		if c.send(healthCheck); c.next().status != http.StatusOK {
			t.Error("the idle connection was closed")
		}
	})
}

func TestOnlyAConnectionThatHasLongBeenIdleIsSwept(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	budget := limits.New(config.Limits{Connections: 3})
	accepting := clientListener{budget.Listen(sockets.Listen(listener, nil), 0), new(Server)}
	r, err := newRounds(&Server{}, 2)
	check(t, err)
	defer r.set.Close()

	now := time.Now()
	var clients []*client
	for _, age := range []time.Duration{limits.IdleTimeout, limits.IdleTimeout, limits.IdleTimeout - time.Second} {
		(&testServer{t: t, addr: listener.Addr().String()}).dial("")
		accepted, err := accepting.Accept()
		check(t, err)
		c := accepted.(*client)
		defer c.Close()
		check(t, c.socket.Detach())
		r.adopt([]*client{c}, now.Add(-age))
		clients = append(clients, c)
	}
	clients[1].stage = submitted
	r.sweep(now, false)
	if left := slices.Collect(r.set.All()); len(left) != 2 || slices.Contains(left, clients[0]) || budget.Connections.Used() != 2 {
		t.Errorf("%d connections are left, and hold %d places", len(left), budget.Connections.Used())
	}
}

func TestAConnectionsWaitToBeAcceptedCountsAsLoad(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var cores watchedCores
	accepting := &pacedListener{Listener: sockets.Listen(listener, nil), server: &Server{Options: Options{Cores: &cores}}}
	(&testServer{t: t, addr: listener.Addr().String()}).dial(rawWrite(goodWrite))
	time.Sleep(100 * time.Millisecond)
	accepted, err := accepting.Accept()
	check(t, err)
	defer accepted.Close()
	if wait := time.Duration(cores.unaccepted.Load()); wait < 80*time.Millisecond || wait > time.Minute {
		t.Errorf("after 100 ms, the cores were told of %v", wait)
	}
}

func TestTheCoresAreToldOfAnAnswerThatCameTooLate(t *testing.T) {
	d := open(t, config.Limits{})
	gone, patient := d.callInRounds(), d.callInRounds()
	release := d.fake.Hold()
	gone.send(rawWrite(goodWrite))
	gone.Close()
	time.Sleep(100 * time.Millisecond) // for the rounds to see that
	patient.send(rawWrite(goodWrite))
	release()
	servicetest.Eventually(t, "all four answers", func() bool { return d.cores.answers.Load() == 4 })
	if got := d.cores.unheard.Load(); got != 1 {
		t.Errorf("%d answers were said to be unheard", got)
	}
}

func TestRoundsThatFallBehindSaySoAndYield(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 3 * groupSize
	var (
		stall   atomic.Bool
		proceed = make(chan struct{})
	)
	d := open(t, config.Limits{})
	cores := &d.cores
	d.fake.OnSubmit = func() {
		if stall.CompareAndSwap(true, false) {
			<-proceed
			time.Sleep(longestRun)
		}
	}
	var callers []*caller
	for range crowd + 1 {
		callers = append(callers, d.callInRounds())
	}
	stall.Store(true)
	callers[0].send(rawWrite(goodWrite))
	servicetest.Eventually(t, "a round to stall", func() bool { return !stall.Load() })
	yields := cores.yields.Load()
	for _, c := range callers[1:] {
		c.send(rawWrite(goodWrite))
	}
	close(proceed)
	for _, c := range callers {
		if a := c.next(); a.status != http.StatusOK {
			t.Fatalf("got %d %s", a.status, a.body)
		}
	}
	if cores.behind.Load() == 0 || cores.yields.Load() == yields {
		t.Errorf("it was told of a wait of %v, and of %d yields", time.Duration(cores.behind.Load()), cores.yields.Load()-yields)
	}
}

// A round whose stale requests were dropped may have any size, and one core may get nearly two groups.
func TestARoundOfAnySizeHasRoomForItsRequests(t *testing.T) {
	r := &rounds{server: new(Server).serveFrom(servicetest.New()), cores: 3}
	for size := range r.cores*groupSize + 1 {
		clients := make([]*client, size)
		for i := range clients {
			clients[i] = &client{socket: new(sockets.Socket), unread: bytes.Repeat([]byte{byte(i)}, maxHeaderBytes)}
		}
		r.share(clients, (*workspace).submit)
		for i, c := range clients {
			if c.stage != leaving || bytes.Count(c.unread, []byte{byte(i)}) != maxHeaderBytes {
				t.Fatalf("request %d of %d was not left whole for fasthttp", i, size)
			}
		}
	}
}
