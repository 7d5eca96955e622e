package edge

import (
	"context"
	"iter"

	"github.com/weirlog/weir/internal/endpoint/nearest"
)

// round yields those to ask in turn, and whether each is a replica. Gateways' own reads are many, so they go to the
// replicas that are fit, and leave the voters to writes. One of the edge's tries is always kept for a voter.
func (r reads) round(ctx context.Context, own bool) iter.Seq2[nearest.Turn[reader], bool] {
	return func(yield func(nearest.Turn[reader], bool) bool) {
		if own && len(r.replicas.Keys()) > 0 {
			asked := 0
			for turn := range r.replicas.Round(ctx, true) {
				if asked++; !turn.Fit || asked == mostAsked {
					break
				} else if !yield(turn, true) {
					return
				}
			}
		}
		for turn := range r.validators.Round(ctx, true) {
			if !yield(turn, false) {
				return
			}
		}
	}
}

func (r reads) setOf(replica bool) *nearest.Set[reader] {
	if replica {
		return r.replicas
	}
	return r.validators
}
