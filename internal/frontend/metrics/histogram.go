package metrics

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/weirlog/weir/internal/protocol/host"
)

const ms = time.Millisecond

var bounds = [...]time.Duration{
	1 * ms, 2 * ms, 5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms, 75 * ms,
	100 * ms, 150 * ms, 200 * ms, 300 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms,
}

// Histogram counts durations. Unlike the Prometheus client's, it takes a whole
// batch in one step. The zero value is ready, and safe for concurrent use.
type Histogram struct {
	counts    [len(bounds) + 1]atomic.Uint64
	sumMicros atomic.Uint64
}

// Observe records that n events each took d.
func (h *Histogram) Observe(d time.Duration, n uint64) {
	bucket, _ := slices.BinarySearch(bounds[:], d)
	h.counts[bucket].Add(n)
	h.sumMicros.Add(n * uint64(d.Microseconds()))
}

func (h *Histogram) metric(desc *prometheus.Desc) prometheus.Metric {
	var count uint64
	buckets := make(map[float64]uint64, len(bounds))
	for i, bound := range bounds {
		count += h.counts[i].Load()
		buckets[bound.Seconds()] = count
	}
	count += h.counts[len(bounds)].Load()
	return prometheus.MustNewConstHistogram(desc, count, float64(h.sumMicros.Load())/1e6, buckets)
}

// Stages is how long writes have spent in each stage.
type Stages [host.Stages]Histogram

// Note is a host.Timings.
func (s *Stages) Note(stage host.Stage, took time.Duration, writes int) {
	s[stage].Observe(max(took, 0), uint64(writes)) // its ends may have been read on two goroutines
}
