package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/weirlog/weir/api"
)

// Gateways' payloads are compressed together, so a gateway that saw exactly what its
// write added to the log could test guesses at the others' data. Metrics need no
// token, and so show no exact count of stored or replicated bytes.
const sizeStep = 16 << 20

// Coarse is what anybody may know of a validator's storage.
func Coarse(storage api.StorageStatus) *api.StorageStatus {
	storage.LogBytes = (storage.LogBytes + sizeStep - 1) / sizeStep * sizeStep
	storage.FreeBytes = storage.FreeBytes / sizeStep * sizeStep
	return &storage
}

// withoutTraffic leaves out a collector's counts of bytes on the network.
type withoutTraffic struct{ prometheus.Collector }

func (w withoutTraffic) Collect(out chan<- prometheus.Metric) {
	all := make(chan prometheus.Metric)
	go func() {
		w.Collector.Collect(all)
		close(all)
	}()
	for metric := range all {
		if !strings.Contains(metric.Desc().String(), "process_network_") {
			out <- metric
		}
	}
}
