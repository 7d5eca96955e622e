package metrics

import (
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

var outcomes = [...]api.Outcome{api.Committed, api.Refused, api.Unknown, api.Invalid}

// Edge is what an edge counts. It is safe for concurrent use.
type Edge struct {
	Messages, HeldBack atomic.Uint64
	// Ready is how many of the validators in reach take writes.
	Ready    atomic.Int64
	answered [len(outcomes)]atomic.Uint64
}

// OfEdge returns the metrics of an edge.
func OfEdge(e *Edge) *Metrics { return &Metrics{own: e.collect} }

// Count takes the results of one request.
func (e *Edge) Count(results []api.Result) {
	for i, outcome := range outcomes {
		var n uint64
		for at := range results {
			if results[at].Outcome == outcome {
				n++
			}
		}
		if n > 0 {
			e.answered[i].Add(n)
		}
	}
}

func (e *Edge) collect(s sink) {
	for i, outcome := range outcomes {
		s.counter("edge_writes_total", "Writes that this edge has answered.", e.answered[i].Load(), "outcome", string(outcome))
	}
	s.counter("edge_messages_total", "Requests in which it has passed writes on.", e.Messages.Load())
	s.counter("edge_held_back_total", "Writes refused because their connection's signatures keep failing.", e.HeldBack.Load())
	s.gauge("edge_validators_ready", "Validators in its reach that take writes.", float64(e.Ready.Load()))
}
