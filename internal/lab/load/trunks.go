package load

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/lab/proxy"
)

// maxTrunkUnsent is how much may wait for a proxy to read it. Later requests wait in
// the shard, where that counts as being late.
const maxTrunkUnsent = 256 << 10

// trunkSet is a shard's transport to the builtin proxies: one trunk to each, whatever
// the number of requests in flight. journal/lab.md says why a pool will not do.
type trunkSet struct {
	shard     *shard
	route     *route
	codec     codec
	trunks    []trunk // by endpoint
	dialed    chan dialResult
	lastTag   uint32
	nextSweep time.Duration
}

type trunk struct {
	*connection // nil while there is none
	dialing     bool
	requests    map[uint32]*request // in flight, by tag
	// No request has an earlier deadline than this.
	earliest time.Duration
}

func newTrunkSet(s *shard, r *route) *trunkSet {
	count := len(r.Endpoints)
	return &trunkSet{shard: s, route: r, trunks: make([]trunk, count), dialed: make(chan dialResult, count)}
}

func (set *trunkSet) send(r *request) bool {
	t := &set.trunks[r.endpoint]
	if t.connection == nil {
		set.open(r.endpoint)
		return false
	}
	if len(t.socket.unsent) > maxTrunkUnsent {
		return false
	}
	set.lastTag++
	t.requests[set.lastTag], t.earliest = r, min(t.earliest, r.deadline)
	t.queue(set.lastTag, set.codec.encode(r, set.route.Endpoints[r.endpoint].Address))
	r.sent = set.shard.now()
	return true
}

func (t *trunk) queue(tag uint32, message []byte) {
	t.socket.unsent = proxy.AppendFrame(t.socket.unsent, tag, message)
}

func (set *trunkSet) flush() {
	for i := range set.trunks {
		if t := &set.trunks[i]; t.connection != nil && len(t.socket.unsent) > 0 && t.socket.flush() != nil {
			t.drop()
		}
	}
}

func (set *trunkSet) open(endpoint int) {
	if t := &set.trunks[endpoint]; !t.dialing {
		t.dialing = true
		go func() { set.dialed <- set.route.dial(endpoint, false) }()
	}
}

func (set *trunkSet) adopt(result dialResult) {
	t := &set.trunks[result.endpoint]
	if *t = (trunk{connection: result.connection}); t.connection != nil {
		t.requests, t.socket.unsent = map[uint32]*request{}, []byte(proxy.TrunkPreface)
	}
}

func (t *trunk) drop() {
	for _, r := range t.requests {
		r.finishAll(closed)
	}
	unix.Close(t.socket.fd)
	*t = trunk{}
}

func (set *trunkSet) poll() (more bool) {
	for len(set.dialed) > 0 {
		set.adopt(<-set.dialed)
	}
	for i := range set.trunks {
		if t := &set.trunks[i]; t.connection != nil {
			more = set.receive(t) || more
		}
	}
	if now := set.shard.now(); now >= set.nextSweep {
		set.nextSweep = now + sweepEvery
		for i := range set.trunks {
			set.trunks[i].sweep(now)
		}
	}
	return more
}

// receive reports whether more may be waiting.
func (set *trunkSet) receive(t *trunk) bool {
	data, err := t.read(t.partial)
	filled := len(data) == cap(data)
	tag, answer, rest, whole := proxy.CutFrame(data)
	for ; whole; tag, answer, rest, whole = proxy.CutFrame(rest) {
		r := t.requests[tag]
		switch delete(t.requests, tag); {
		case r == nil: // it has timed out
		case set.codec.parse(answer):
			set.codec.finish(r)
		default:
			r.finishAll(proxyError)
		}
	}
	if t.partial = append(data[:0], rest...); err != nil || len(t.partial) > maxAnswerBytes {
		t.drop()
	}
	return filled
}

func (t *trunk) sweep(now time.Duration) {
	if now < t.earliest {
		return
	}
	t.earliest = never
	for tag, r := range t.requests {
		if r.deadline > now {
			t.earliest = min(t.earliest, r.deadline)
		} else {
			delete(t.requests, tag)
			t.queue(tag, nil)
			r.finishAll(timedOut)
		}
	}
}

func (set *trunkSet) warm(context.Context, int) {
	for endpoint := range set.trunks {
		set.adopt(set.route.dial(endpoint, false))
	}
}

func (set *trunkSet) close() {
	for slices.ContainsFunc(set.trunks, func(t trunk) bool { return t.dialing }) {
		set.adopt(<-set.dialed)
	}
	for _, t := range set.trunks {
		if t.connection != nil {
			unix.Close(t.socket.fd)
		}
	}
}
