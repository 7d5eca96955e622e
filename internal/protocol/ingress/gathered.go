package ingress

import (
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// An edge makes one request of many senders'. None of them may be refused, or wait, for what another has sent.

// MostStarts is how many of a request's first writes may each begin another sender's.
const MostStarts = 512

// Starts has a bit for each write, from the lowest of its first byte. It is set if the write is the first of its sender's.
type Starts string

// StartBits makes Starts.
type StartBits [MostStarts / 8]byte

// Set takes a place below MostStarts.
func (b *StartBits) Set(at int) { b[at/8] |= 1 << (at % 8) }

// anyIn reports whether a sender begins at any place from first through last.
func (s Starts) anyIn(first, last int32) bool {
	for at := int(first); at <= int(last) && at < min(8*len(s), MostStarts); at++ {
		if s[at/8]&(1<<(at%8)) != 0 {
			return true
		}
	}
	return false
}

// mayGoInHalves follows a find that did not know all. It reports whether other writes could be answered sooner.
func (s *scratch) mayGoInHalves() bool {
	return s.OnPart != nil && s.Order == nil && slices.ContainsFunc(s.Results, func(r api.Result) bool { return !needsCurrentState(r) })
}

// halves is a request that goes as two: the writes that find knew, and then those that must wait for the leader's word.
type halves struct {
	whole Request

	mu         sync.Mutex
	unanswered int
}

// half has the places of its writes in the whole.
type half struct {
	Request
	places []int32
}

func (in *Ingress) submitInHalves(r Request) {
	both := &halves{whole: r, unanswered: len(r.Writes)}
	known, unknown := both.half(false), both.half(true)
	clear(r.Results)
	both.tell(known, in.SubmitRequest(known.Request, nil))
	both.tell(unknown, in.SubmitRequest(unknown.Request, nil))
}

func (b *halves) half(waits bool) *half {
	h := &half{Request: Request{OnWait: b.whole.OnWait, Doubted: b.whole.Doubted}}
	var (
		starts StartBits
		all    []int32
		next   int32
	)
	for at := range int32(len(b.whole.Writes)) {
		if needsCurrentState(b.whole.Results[at]) != waits {
			continue
		}
		if b.whole.Starts.anyIn(next, at) {
			starts.Set(len(all))
		}
		h.Writes, h.places, all, next = append(h.Writes, b.whole.Writes[at]), append(h.places, at), append(all, int32(len(all))), at+1
	}
	h.Results, h.Starts = make([]api.Result, len(all)), Starts(starts[:])
	h.OnPart, h.Done = func(known []int32) { b.tell(h, known) }, func() { b.tell(h, all) }
	return h
}

// tell passes on results of a half, unless it has done so already.
func (b *halves) tell(h *half, known []int32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unanswered == 0 { // the whole is no longer ours
		return
	}
	var news []int32
	for _, i := range known {
		if at := h.places[i]; b.whole.Results[at].Outcome == "" {
			b.whole.Results[at], news = h.Results[i], append(news, at)
		}
	}
	if b.unanswered -= len(news); b.unanswered == 0 {
		b.whole.Done()
	} else if len(news) > 0 {
		b.whole.OnPart(news)
	}
}
