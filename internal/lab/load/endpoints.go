package load

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/lab/payload"
)

const (
	dialTimeout = 500 * time.Millisecond
	// shunFor is how long gateways keep away from an endpoint after a failed dial.
	shunFor = 250 * time.Millisecond
)

// endpoints knows which endpoints are worth trying. It is safe for concurrent use.
type endpoints struct {
	list    []Endpoint
	all     []int
	shunned []atomic.Bool
}

func newEndpoints(list []Endpoint) *endpoints {
	e := &endpoints{list: list, all: make([]int, len(list)), shunned: make([]atomic.Bool, len(list))}
	for i := range e.all {
		e.all[i] = i
	}
	return e
}

// among returns the endpoints that a group's via allows.
func (e *endpoints) among(via []int) []int {
	if len(via) == 0 {
		return e.all
	}
	return via
}

// pick spreads turns evenly over the allowed endpoints. It reports false if all
// are shunned.
func (e *endpoints) pick(via []int, turn int) (endpoint int, ok bool) {
	via = e.among(via)
	// Hashed, so that a shunned endpoint's turns do not all fall to its neighbour.
	for try := range 4 {
		if endpoint = via[payload.Mix(uint64(4*turn+try))%uint64(len(via))]; !e.shunned[endpoint].Load() {
			return endpoint, true
		}
	}
	for _, endpoint = range via {
		if !e.shunned[endpoint].Load() {
			return endpoint, true
		}
	}
	return 0, false
}

type dialResult struct {
	endpoint   int
	connection *connection // nil if the dial failed
}

// dial shuns an endpoint that it cannot reach.
func (e *endpoints) dial(endpoint int, greet bool) dialResult {
	began := time.Now()
	c, err := dial(e.list[endpoint], greet)
	if err != nil {
		e.shun(endpoint, time.Since(began))
		return dialResult{endpoint: endpoint}
	}
	c.endpoint = endpoint
	return dialResult{endpoint, c}
}

// shun follows a failure that took some time. A slow failure, as from a
// machine that is cut off, costs more to repeat, so it is repeated less often.
func (e *endpoints) shun(endpoint int, took time.Duration) {
	if e.shunned[endpoint].CompareAndSwap(false, true) {
		time.AfterFunc(shunFor+4*min(took, dialTimeout), func() { e.shunned[endpoint].Store(false) })
	}
}

// leave shuns a validator that said that another would do better, if there is another.
func (e *endpoints) leave(via []int, endpoint int) {
	if slices.ContainsFunc(e.among(via), func(other int) bool { return other != endpoint && !e.shunned[other].Load() }) {
		e.shun(endpoint, 0)
	}
}
