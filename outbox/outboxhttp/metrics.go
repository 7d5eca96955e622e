package outboxhttp

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func metrics(box *outbox.Outbox) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collect(box.Status(), out) }))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func collect(status outbox.Status, out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("weir_outbox_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, nil, value) }

	for state, count := range map[outbox.State]int64{
		outbox.Waiting: status.Waiting, outbox.Committed: status.Committed, outbox.Cancelled: status.Cancelled,
		outbox.Cancelling: status.Cancelling, outbox.Expired: status.Expired, outbox.Conflict: status.Conflict, outbox.Lost: status.Lost, outbox.TooOld: status.TooOld,
	} {
		emit(prometheus.GaugeValue, "transfers", "References that the outbox remembers.", prometheus.Labels{"state": string(state)}, float64(count))
	}
	attempts := status.Attempts
	for outcome, count := range map[api.Outcome]uint64{
		api.Committed: attempts.Committed, api.Refused: attempts.Refused, api.Unknown: attempts.Unknown, api.Invalid: attempts.Invalid,
	} {
		emit(prometheus.CounterValue, "attempts_total", "Attempts to write a transfer.", prometheus.Labels{"outcome": string(outcome)}, float64(count))
	}
	gauge("oldest_waiting_seconds", "Age of the oldest waiting transfer.", float64(status.OldestWaitingMS)/1000)
	gauge("bytes", "What the outbox holds, as its limit counts it.", float64(status.Bytes))
	gauge("max_bytes", "The limit past which the outbox refuses.", float64(status.MaxBytes))
	gauge("pace", "Writes a second that the cluster allows; 0 is no limit.", status.Pace)
	gauge("epoch", "The epoch of the log.", float64(status.Epoch))
	gauge("problems", "How many problems the status lists; 0 is healthy.", float64(len(status.Problems)))
}
