package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

const (
	// A tail is heavy if it brings heavyRate bytes a second for weighFor. Each position that
	// it passes counts for positionBytes, since a filter spares the validator little work.
	heavyRate, positionBytes = 16 << 20, 100
	weighFor                 = 100 * time.Millisecond
	// reviewEvery is how often a heavy tail asks whether it is at the right validators.
	reviewEvery = time.Second
	// mostStripes connections outrun any log. With more, more validators could hold the tail up.
	mostStripes = 2
)

// stripedTransport can bring a part of an unfiltered tail.
type stripedTransport interface {
	TailStripe(ctx context.Context, query Query, stripe packedtail.Stripe, deliver packedtail.Deliver) error
}

// moveError ends a tail's streams because it has better sources.
type moveError struct{ to []turn }

func (moveError) Error() string { return "the tail moves to other validators" }

// tailLoad weighs one tail.
type tailLoad struct {
	bytes             uint64
	since, reviewedAt time.Time
	// moved says that the tail has left the endpoint whose turn it is.
	moved bool
}

// add reports whether the tail is heavy, and due for a review.
func (l *tailLoad) add(page *api.Page, from uint64) (due bool) {
	if from != 0 {
		l.bytes += (page.Next - from) * positionBytes
	}
	for i := range page.Records {
		l.bytes += uint64(len(page.Records[i].Payload))
	}
	now := time.Now()
	if weighed := now.Sub(l.since); weighed >= weighFor {
		if due = float64(l.bytes) >= heavyRate*weighed.Seconds() && now.Sub(l.reviewedAt) >= reviewEvery; due {
			l.reviewedAt = now
		}
		l.bytes, l.since = 0, now
	}
	return due
}

// betterSources returns the near followers that should serve a heavy tail, or nil if it should stay.
// The leader's link has to carry the log, and one connection may be slower than the log.
func (c *Client) betterSources(ctx context.Context, query Query, sources []turn) (better []turn) {
	var used, others []turn
	for turn := range c.data.Round(ctx, false) {
		if !turn.Best {
			break
		}
		if slices.ContainsFunc(sources, turn.Same) {
			used = append(used, turn)
		} else {
			others = slices.Insert(others, rand.IntN(len(others)+1), turn)
		}
	}
	for _, turn := range append(used, others...) {
		patient, cancel := context.WithTimeout(c.naming(ctx), reviewEvery/4)
		info, err := turn.Endpoint.Info(patient)
		cancel()
		if err != nil || info.LogID != c.log || info.Epoch != query.Cursor.Epoch || info.EpochUnconfirmed || info.Behind || info.Leads {
			continue
		}
		_, stripes := turn.Endpoint.(stripedTransport)
		stripes = stripes && query.Filter.IsZero() && info.Level != 0 // release 0.4.0 would send everything
		if stripes || len(better) == 0 {
			better = append(better, turn)
		}
		if !stripes || len(better) == mostStripes {
			break
		}
	}
	if len(better) == len(sources) && slices.EqualFunc(better, used, turn.Same) {
		return nil
	}
	return better
}

// tailFrom is Transport.Tail from one source or several. Each stream runs under what watch makes of its context.
func tailFrom(ctx context.Context, sources []turn, query Query, watch func(context.Context, turn) context.Context, deliver packedtail.Deliver) error {
	if len(sources) == 1 {
		return sources[0].Endpoint.Tail(watch(ctx, sources[0]), query, deliver)
	}
	return packedtail.Merge(ctx, query.next(), len(sources), func(ctx context.Context, stripe packedtail.Stripe, deliver packedtail.Deliver) error {
		source := sources[stripe.Index]
		return source.Endpoint.(stripedTransport).TailStripe(watch(ctx, source), query, stripe, deliver)
	}, deliver)
}
