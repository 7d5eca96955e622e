package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/report"
)

// stageWatch reads every validator's metrics each second, to see where writes wait. It is safe for concurrent use.
type stageWatch struct {
	mu      sync.Mutex
	seconds []report.Meter
}

func (w *stageWatch) watch(ctx context.Context, validators *fleet, start time.Time) {
	validators.watchEach(ctx, func(v *validator, number int) { w.follow(ctx, v, number, start) })
}

func (w *stageWatch) follow(ctx context.Context, v *validator, number int, start time.Time) {
	var last *report.Meter
	for {
		next := max(time.Since(start)+time.Second, 0).Truncate(time.Second)
		if !pause.For(ctx, next-time.Since(start)) {
			return
		}
		reading, err := v.meter(ctx)
		if err != nil { // it may be down on purpose
			last = nil
			continue
		}
		reading.Validator, reading.At = number, next
		if last != nil && reading.CPUSeconds >= last.CPUSeconds { // or else it has restarted
			w.mu.Lock()
			w.seconds = append(w.seconds, reading.Since(last))
			w.mu.Unlock()
		}
		last = reading
	}
}

func (w *stageWatch) fill(run *report.Run) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.seconds) > 0 {
		run.Waits = report.WaitsOf(run.Phases, w.seconds)
	}
}

func (v *validator) meter(ctx context.Context) (*report.Meter, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.URL+api.PathMetrics, nil)
	if err != nil {
		return nil, err
	}
	response, err := v.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the metrics gave %s", response.Status)
	}
	return readMeter(response.Body)
}

func readMeter(text io.Reader) (*report.Meter, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	if err != nil {
		return nil, err
	}
	m := &report.Meter{Timings: map[string]report.Timing{}}
	for _, name := range []string{"weir_stage_seconds", "weir_ack_seconds"} {
		for _, series := range families[name].GetMetric() {
			stage, h := report.WholeWait, series.GetHistogram()
			if labels := series.GetLabel(); len(labels) > 0 {
				stage = labels[0].GetValue()
			}
			timing := report.Timing{Writes: float64(h.GetSampleCount()), Seconds: h.GetSampleSum(), Within: map[float64]float64{}}
			for _, bucket := range h.GetBucket() {
				timing.Within[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
			}
			m.Timings[stage] = timing
		}
	}
	number := func(name string) (value float64) {
		for _, series := range families[name].GetMetric() {
			value = series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
		return value
	}
	m.CPUSeconds, m.SyncSeconds = number("process_cpu_seconds_total"), number("weir_sync_delay_seconds")
	return m, nil
}
