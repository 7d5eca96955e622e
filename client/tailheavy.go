package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint/stripes"
)

const (
	// A tail is heavy if it brings heavyRate bytes a second for weighFor. Each position that
	// it passes counts for positionBytes, since only a filter by gateway spares the validator much work.
	heavyRate, positionBytes = 16 << 20, 100
	weighFor                 = 100 * time.Millisecond
	// A heavy tail asks so often whether it is at the right validators. Filtered ones may be many, and ask less.
	reviewEvery, filteredReviewEvery = 50 * time.Millisecond, time.Second
	// A validator is left if it answers, or has applied the log, mostLag later than another that is as near.
	mostLag = 80 * time.Millisecond
)

// stripedTransport can bring a part of an unfiltered tail.
type stripedTransport interface {
	TailStripe(ctx context.Context, query Query, stripe stripes.Stripe, deliver stripes.Deliver) error
}

// moveError ends a tail's streams because it has better sources.
type moveError struct{ to []turn }

func (moveError) Error() string { return "the tail moves to other validators" }

// tailLoad weighs one tail.
type tailLoad struct {
	positions, bytes uint64
	since            time.Time
	// heavyPace is the positions that it passes in a second, or zero while it is light.
	heavyPace atomic.Uint64
	next      atomic.Uint64
	// moved says that the tail has left the endpoint whose turn it is.
	moved  bool
	stalls *stalls
}

func (l *tailLoad) add(page *api.Page, query Query) {
	if l.next.Store(page.Next); query.Filter.Gateway != "" {
		l.positions += uint64(len(page.Records))
	} else if from := query.next(); from != 0 {
		l.positions += page.Next - from
	}
	for i := range page.Records {
		l.bytes += uint64(len(page.Records[i].Payload))
	}
	if seconds := time.Since(l.since).Seconds(); seconds >= weighFor.Seconds() {
		var pace uint64
		if float64(l.bytes+l.positions*positionBytes) >= heavyRate*seconds {
			pace = uint64(float64(l.positions)/seconds) + 1
		}
		l.heavyPace.Store(pace)
		l.positions, l.bytes, l.since = 0, 0, time.Now()
	}
}

// review chooses the validators for a heavy tail. The leader's link has to carry the log, one
// connection may be slower than the log, and commits do not wait for a follower that falls behind.
type review struct {
	*Client
	query   Query
	sources []turn
	load    *tailLoad
}

// candidate is a near follower.
type candidate struct {
	turn
	last    uint64
	striped bool
}

// await returns better sources, or nil once the tail is light or has ended.
func (r review) await(ctx context.Context) []turn {
	every := reviewEvery
	if !r.query.Filter.IsZero() {
		every = filteredReviewEvery
	}
	for pause.For(ctx, every) && r.load.heavyPace.Load() != 0 {
		best := r.choose(r.candidates(ctx))
		if len(best) < 2 || best[0].Same(best[1]) {
			r.data.ProbeFar()
		}
		if best != nil && !slices.EqualFunc(best, r.sources, turn.Same) {
			return best
		}
	}
	return nil
}

func (r review) candidates(ctx context.Context) (all []candidate) {
	ctx, cancel := context.WithTimeout(r.naming(ctx), silence)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for turn := range r.data.Round(ctx, false) {
		if !turn.Best {
			break
		}
		if r.load.stalls.has(turn) {
			continue
		}
		asking.Go(func() {
			if c, fit := r.examine(ctx, turn); fit {
				mu.Lock()
				defer mu.Unlock()
				all = slices.Insert(all, rand.IntN(len(all)+1), c)
				time.AfterFunc(mostLag, cancel)
			}
		})
	}
	asking.Wait()
	return all
}

func (r review) examine(ctx context.Context, turn turn) (_ candidate, fit bool) {
	info, err := turn.Endpoint.Info(ctx)
	if info.Behind || err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		turn.Leave(nil) // so that the next nearest are asked, if none here is left
	}
	if err != nil || info.LogID != r.log || info.Epoch != r.query.Cursor.Epoch || info.EpochUnconfirmed || info.Behind || info.Leads {
		return candidate{}, false
	}
	// A page beyond the end only says how far the validator has come.
	page, _, err := turn.Endpoint.Read(ctx, Query{From: math.MaxInt64, Epoch: info.Epoch, MinPosition: 1}.plain(r.log))
	_, striped := turn.Endpoint.(stripedTransport)
	return candidate{turn, page.Last, striped && r.query.Filter.IsZero()}, err == nil
}

// choose prefers the present sources, in their order.
func (r review) choose(all []candidate) (best []turn) {
	var newest uint64
	for _, c := range all {
		newest = max(newest, c.last)
	}
	place := func(c candidate) uint { return uint(slices.IndexFunc(r.sources, c.Same)) } // the highest, if it is not there
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(place(a), place(b)) })
	slack := uint64(float64(r.load.heavyPace.Load()) * mostLag.Seconds())
	for _, c := range all {
		// One that lags holds up only a tail that has caught up with it.
		if c.last+slack < newest && c.last < r.load.next.Load()+slack || !c.striped && best != nil {
			continue
		}
		if best = append(best, c.turn); !c.striped || len(best) == stripes.Count {
			return best
		}
	}
	return append(best, best...) // two connections to one validator
}

// tailFrom is Transport.Tail from one source or several. Each stream runs under what watch makes of its context.
// It keeps in heardAt when each source's last page or keep-alive was taken.
func tailFrom(ctx context.Context, sources []turn, heardAt []time.Time, query Query, watch func(context.Context, turn) context.Context, deliver stripes.Deliver) error {
	noting := func(source uint32, deliver stripes.Deliver) stripes.Deliver {
		return func(page api.Page, epoch uint64) error {
			defer func() { heardAt[source] = time.Now() }()
			return deliver(page, epoch)
		}
	}
	if len(sources) == 1 {
		return sources[0].Endpoint.Tail(watch(ctx, sources[0]), query, noting(0, deliver))
	}
	query.MinPosition = 1 // or each move would wait for the leader
	return stripes.Merge(ctx, query.next(), len(sources), func(ctx context.Context, stripe stripes.Stripe, deliver stripes.Deliver) error {
		source := sources[stripe.Index]
		return source.Endpoint.(stripedTransport).TailStripe(watch(ctx, source), query, stripe, noting(stripe.Index, deliver))
	}, deliver)
}
