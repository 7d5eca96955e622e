package load

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint/nearest"
	"github.com/weirlog/weir/internal/lab/payload"
)

const (
	dialTimeout = 500 * time.Millisecond
	// shunFor is how long gateways keep away from an endpoint after a failed dial.
	shunFor = 250 * time.Millisecond
)

// Endpoint is a proxy or a validator that takes writes.
type Endpoint struct {
	Address string      // host:port
	TLS     *tls.Config // nil for plain text
	Region  int
}

// Protocol is how a Route's endpoints are spoken to.
type Protocol int

// The protocols.
const (
	HTTP Protocol = iota
	// Trunks is for builtin proxies, which take many HTTP requests on one connection.
	Trunks
	GRPC
)

// Route is a set of like endpoints.
type Route struct {
	Endpoints []Endpoint
	Protocol  Protocol
	// Direct says that each endpoint is one validator, and not a proxy.
	Direct bool
}

// route knows which of its endpoints are worth trying. It is safe for concurrent use.
type route struct {
	Route
	index  int
	health []health
	// regional is true if gateways have a region, which they must leave when it fails.
	regional bool
	// open ends the probes.
	open   context.Context
	probes sync.WaitGroup
	// avoiding guards each health's slowRest and slowEnds.
	avoiding sync.Mutex
}

type health struct {
	shunned, silent, slow atomic.Bool
	slowRest              nearest.Rest
	slowEnds              *time.Timer
	_                     [56]byte     // keeps the next off their cache line
	heard                 atomic.Int64 // when it last answered
	_                     [56]byte
}

func (r *route) usable(endpoint int) bool {
	return !r.health[endpoint].shunned.Load() && !r.health[endpoint].silent.Load()
}

func (r *route) quick(endpoint int) bool {
	return r.usable(endpoint) && !r.health[endpoint].slow.Load()
}

// avoid takes a validator's word that it is slow, as the clients do.
func (r *route) avoid(endpoint int, region []int) {
	h := &r.health[endpoint]
	if h.slow.Load() || !r.avoiding.TryLock() {
		return
	}
	defer r.avoiding.Unlock()
	if slices.ContainsFunc(region, func(other int) bool { return r.health[other].slowRest.Fresh(time.Now()) }) {
		return
	}
	for _, other := range region {
		r.health[other].slow.Store(other == endpoint)
	}
	if h.slowEnds != nil {
		h.slowEnds.Stop()
	}
	h.slowEnds = time.AfterFunc(h.slowRest.Begin(time.Now()), func() { h.slow.Store(false) })
}

type dialResult struct {
	endpoint   int
	connection *connection // nil if the dial failed
}

// dial shuns an endpoint that it cannot reach.
func (r *route) dial(endpoint int, greet bool) dialResult {
	began := time.Now()
	c, err := dial(r.Endpoints[endpoint], greet)
	if err != nil {
		r.shun(endpoint, time.Since(began))
		return dialResult{endpoint: endpoint}
	}
	c.endpoint = endpoint
	return dialResult{endpoint, c}
}

// shun follows a failure that took some time. A slow failure, as from a
// machine that is cut off, costs more to repeat, so it is repeated less often.
func (r *route) shun(endpoint int, took time.Duration) {
	if shunned := &r.health[endpoint].shunned; shunned.CompareAndSwap(false, true) {
		time.AfterFunc(shunFor+4*min(took, dialTimeout), func() { shunned.Store(false) })
	}
}

// awaitAnswer keeps gateways away from an endpoint until it answers a probe.
func (r *route) awaitAnswer(endpoint int) {
	if silent := &r.health[endpoint].silent; silent.CompareAndSwap(false, true) {
		r.probes.Go(func() {
			for pause.For(r.open, shunFor) && !r.answers(endpoint) {
			}
			silent.Store(false)
		})
	}
}

func (r *route) answers(endpoint int) bool {
	if r.Protocol == GRPC {
		return answersGRPC(r.open, r.Endpoints[endpoint])
	}
	c, err := dial(r.Endpoints[endpoint], true)
	if err == nil {
		unix.Close(c.socket.fd)
	}
	return err == nil
}

// way is the part of a route that a group's via allows.
type way struct {
	*route
	all  []int
	near [][]int // by region
}

func newWay(r *route, via []int, regions int) way {
	w := way{route: r, all: via, near: make([][]int, regions)}
	for i := 0; len(via) == 0 && i < len(r.Endpoints); i++ {
		w.all = append(w.all, i)
	}
	for _, i := range w.all {
		w.near[r.Endpoints[i].Region] = append(w.near[r.Endpoints[i].Region], i)
	}
	return w
}

// validator returns the validator at an endpoint, or -1 for a proxy.
func (w *way) validator(endpoint int) int {
	if !w.Direct {
		return -1
	}
	return endpoint
}

// pick spreads turns evenly over a region's endpoints, or over all once those have failed. It
// reports false if none is usable.
func (w *way) pick(region, turn int) (endpoint int, ok bool) {
	for _, among := range [...][]int{w.near[region], w.all} {
		// Hashed, so that a shunned endpoint's turns do not all fall to its neighbour.
		for try := 0; try < 4 && len(among) > 0; try++ {
			if endpoint = among[payload.Mix(uint64(4*turn+try))%uint64(len(among))]; w.quick(endpoint) {
				return endpoint, true
			}
		}
		if at := slices.IndexFunc(among, w.quick); at >= 0 {
			return among[at], true
		}
		if at := slices.IndexFunc(among, w.usable); at >= 0 {
			return among[at], true
		}
	}
	return 0, false
}

// learn takes the first result of a request that was sent at one time and answered at another.
func (w *way) learn(endpoint int, result *api.Result, sent, answered time.Duration) {
	if heard := &w.health[endpoint].heard; w.regional && !silent(result) {
		heard.Store(int64(answered))
	} else if w.regional && result.Reason == reasonTimeout && time.Duration(heard.Load()) < (sent+answered)/2 {
		w.awaitAnswer(endpoint)
	}
	if result.Slow && w.Direct {
		w.avoid(endpoint, w.near[w.Endpoints[endpoint].Region])
	}
	// A proxy moves to another validator by itself, unless it has only those of its region.
	unfit := result.Scope == api.ScopeValidator && (w.Direct || w.regional) || result.Reason == reasonProxy && w.regional
	if unfit && slices.ContainsFunc(w.all, func(other int) bool { return other != endpoint && w.usable(other) }) {
		w.shun(endpoint, 0)
	}
}
