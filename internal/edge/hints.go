package edge

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

// hints repeats a gateway's last over_share until its hint has run out.
type hints struct {
	seed   maphash.Seed
	latest [1 << 14]atomic.Pointer[givenHint]
}

type givenHint struct {
	gateway uint64
	until   time.Time
	result  api.Result
}

func (h *hints) hash(w *api.Write) uint64 { return maphash.String(h.seed, w.Gateway) }

func (h *hints) learn(now time.Time, gateway uint64, r *api.Result) {
	if r.Reason == api.OverShare {
		h.latest[gateway%uint64(len(h.latest))].Store(&givenHint{gateway, now.Add(time.Duration(r.RetryAfterMS) * time.Millisecond), *r})
	}
}

func (h *hints) repeat(now time.Time, w *api.Write) (r api.Result, ok bool) {
	gateway := h.hash(w)
	if last := h.latest[gateway%uint64(len(h.latest))].Load(); last != nil && last.gateway == gateway {
		r = last.result
		r.RetryAfterMS = last.until.Sub(now).Milliseconds()
	}
	return r, r.RetryAfterMS > 0
}
