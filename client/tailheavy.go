package client

import (
	"cmp"
	"context"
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
	// it passes counts for positionBytes, since a filter spares the validator little work.
	heavyRate, positionBytes = 16 << 20, 100
	weighFor                 = 100 * time.Millisecond
	// A heavy tail asks so often whether it is at the right validators. Filtered ones may be many, and ask less.
	reviewEvery, filteredReviewEvery = 50 * time.Millisecond, time.Second
	// A validator is left if it answers, or has applied the log, mostLag later than another that is as near.
	mostLag = 60 * time.Millisecond
	// mostStripes connections outrun any log. With more, more validators could hold the tail up.
	mostStripes = 2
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
	// moved says that the tail has left the endpoint whose turn it is.
	moved bool
}

func (l *tailLoad) add(page *api.Page, from uint64) {
	if from != 0 {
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
		if len(best) < mostStripes {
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
	if err != nil || info.LogID != r.log || info.Epoch != r.query.Cursor.Epoch || info.EpochUnconfirmed || info.Behind || info.Leads {
		return candidate{}, false
	}
	// A page beyond the end only says how far the validator has come.
	page, _, err := turn.Endpoint.Read(ctx, Query{From: math.MaxInt64, Epoch: info.Epoch, MinPosition: 1}.plain(r.log))
	_, striped := turn.Endpoint.(stripedTransport)
	return candidate{turn, page.Last, striped && r.query.Filter.IsZero() && info.Level != 0}, err == nil // release 0.4.0 would send everything
}

// choose prefers the present sources, in their order.
func (r review) choose(all []candidate) (best []turn) {
	var newest uint64
	for _, c := range all {
		newest = max(newest, c.last)
	}
	place := func(c candidate) uint { return uint(slices.IndexFunc(r.sources, c.Same)) } // the highest, if it is not there
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(place(a), place(b)) })
	for _, c := range all {
		if float64(newest-c.last) > float64(r.load.heavyPace.Load())*mostLag.Seconds() || !c.striped && best != nil {
			continue
		}
		if best = append(best, c.turn); !c.striped || len(best) == mostStripes {
			break
		}
	}
	return best
}

// tailFrom is Transport.Tail from one source or several. Each stream runs under what watch makes of its context.
func tailFrom(ctx context.Context, sources []turn, query Query, watch func(context.Context, turn) context.Context, deliver stripes.Deliver) error {
	if len(sources) == 1 {
		return sources[0].Endpoint.Tail(watch(ctx, sources[0]), query, deliver)
	}
	return stripes.Merge(ctx, query.next(), len(sources), func(ctx context.Context, stripe stripes.Stripe, deliver stripes.Deliver) error {
		source := sources[stripe.Index]
		return source.Endpoint.(stripedTransport).TailStripe(watch(ctx, source), query, stripe, deliver)
	}, deliver)
}
