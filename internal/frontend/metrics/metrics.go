// Package metrics presents a validator's status to Prometheus. No label names a
// gateway, so the number of series depends only on the number of validators and consumers.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/host"
)

// maxScrapes bounds the work that callers without a token can ask for at once.
const maxScrapes = 4

// Metrics is one validator's metrics.
type Metrics struct {
	// Acks is the time from a write's submission to its acknowledgement.
	Acks Histogram
	// Stages is nil in an edge.
	Stages *Stages
	// Certificates, if set, says when each of the validator's certificates expires.
	Certificates func() map[string]time.Time

	// own adds the series that validators and edges do not share.
	own func(sink)
}

// New returns the metrics of svc.
func New(svc service.Service) *Metrics {
	return &Metrics{own: func(s sink) { s.status(svc.Status()) }}
}

// Handler serves the metrics, with those of budget, the runtime and the process.
func (m *Metrics) Handler(budget *limits.Budget) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collector{m, budget},
		collectors.NewGoCollector(),
		withoutTraffic{collectors.NewProcessCollector(collectors.ProcessCollectorOpts{})},
	)
	// A scrape is some 20 KB, which is not worth a compressor's memory.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, DisableCompression: true})
}

type collector struct {
	*Metrics
	budget *limits.Budget
}

// Describe sends nothing, which tells the registry that the series may vary.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (s sink) status(status api.Status) {
	s.validator(&status)
	s.flow(&status.Flow)
	s.ingress(&status.Ingress)
	s.outboxes(status.Outboxes)
	s.archive(status.Archive)
	s.consumers(status.Consumers)
	s.storage(Coarse(status.Storage))
	for i := range status.Validators {
		s.peer(&status.Validators[i])
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	s := sink(out)
	c.own(s)
	s.budget(c.budget)
	if c.Certificates != nil {
		for name, expires := range c.Certificates() {
			s.gauge("certificate_expiry_timestamp_seconds", "When the certificate on disk expires; 0 if its files cannot be used.",
				float64(max(expires.Unix(), 0)), "certificate", name)
		}
	}
	for stage := host.Stage(0); c.Stages != nil && stage < host.Stages; stage++ {
		out <- c.Stages[stage].metric(describe("stage_seconds", "Time that writes spent in each stage.", []string{"stage", stage.String()}))
	}
	out <- c.Acks.metric(describe("ack_seconds", "Time from a write's submission to its acknowledgement.", nil))
}

// sink takes the samples of one scrape. Labels come as name, value, name, value.
type sink chan<- prometheus.Metric

func (s sink) gauge(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (s sink) counter(name, help string, value uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (s sink) flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value, labels...)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	named := make(prometheus.Labels, len(labels)/2)
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("weir_"+name, help, nil, named)
}
