package client

import (
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// mostSingly bounds the writes that go singly after one bundle has failed.
const mostSingly = 1 << 16

// bundler decides which of a request's writes share a signature. The pace has already
// limited the request, so a gateway with a small share makes no bundle that it could not afford.
type bundler struct {
	mu sync.Mutex
	// allowed is what the last commit has said.
	allowed bool
	// singly counts down the writes that go singly, from penalty. Each failed bundle wastes all that an ordered
	// sender has behind it, so that grows while they fail, as they do where two outboxes hold the same transfers.
	singly, penalty int
}

// request is some entries, and how they are signed.
type request struct {
	group []outgoing
	// runs counts the entries of each stretch that has one signature. It is nil if each write has its own.
	runs   []int
	writes int
	// signed, unless nil, is the order that its signatures cover. Even a lone write is then a bundle.
	signed *api.Order
}

// plan takes a nil order for an unordered request. No answer can talk a signed sequence out of its bundles, since a proxy writes those too.
func (b *bundler) plan(group []outgoing, order *api.Order) request {
	r := request{group: group, writes: writesIn(group)}
	if order.Signed() {
		r.signed = order
	}
	b.mu.Lock()
	allowed := (b.allowed || r.signed != nil) && b.singly == 0
	b.singly = max(b.singly-len(group), 0)
	b.mu.Unlock()
	for rest := group; (allowed && len(group) > 1 || r.writes > len(group) || r.signed != nil) && len(rest) > 0; {
		n := 1
		if allowed {
			n = bundleable(rest)
		}
		r.runs, rest = append(r.runs, n), rest[n:]
	}
	return r
}

// bundleable counts the first entries that may share a signature, which are at least one. One with
// legs has a bundle of its own, so that no other entry can make it fail. Voids are not mixed with
// payments, since a reader that is shown no voids could not check such a bundle.
func bundleable(group []outgoing) int {
	group = group[:min(len(group), api.UsualBundleWrites)]
	bytes := 0
	for i := range group {
		o := &group[i]
		if bytes += api.BundledBytes(len(o.payload())); o.single || len(o.legs()) > 0 || o.Void != group[0].Void || bytes > api.MaxBundleBytes {
			return max(i, 1)
		}
	}
	return len(group)
}

// hear learns from a request's results. It makes api.Unbundle of those that may blame a write for
// the bundle that the gateway has put it in, as an edge does that knows of none.
func (b *bundler) hear(r request, results []api.Result) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(results, func(r api.Result) bool { return r.Outcome == api.Committed }); i >= 0 {
		b.allowed = results[i].Bundles
	}
	for _, n := range r.runs {
		run := results[:n]
		if results = results[n:]; n == 1 {
			continue
		}
		failed := false
		for i := range run {
			if run[i].Outcome == api.Invalid && run[i].Reason != api.Conflict && run[i].Reason != api.TooOld {
				run[i] = api.Result{Outcome: api.Refused, Reason: api.Unbundle}
			}
			failed = failed || run[i].Reason == api.Unbundle
		}
		if failed {
			b.penalty = min(max(4*b.penalty, n), mostSingly)
			b.singly = b.penalty
		} else if run[0].Outcome == api.Committed {
			b.penalty -= (b.penalty + 7) / 8
		}
	}
}
