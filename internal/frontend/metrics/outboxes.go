package metrics

import "github.com/weirlog/weir/api"

// outboxes has a series for all gateways, and one that no single gateway's word can raise.
func (s sink) outboxes(o *api.OutboxStatus) {
	if o == nil {
		return
	}
	for of, t := range map[string]api.OutboxTotals{"all": o.OutboxTotals, "without_largest": o.WithoutLargest} {
		s.gauge("waiting_writes", "Writes that wait at gateways in the whole cluster, as they report it.", float64(t.Waiting), "of", of)
		s.gauge("waiting_gateways", "Gateways that report writes waiting.", float64(t.Gateways), "of", of)
		s.gauge("waiting_oldest_seconds", "The age of the oldest write that waits at a gateway.", t.OldestSeconds, "of", of)
		s.gauge("waiting_growth_per_second", "The recent change in the writes that wait at gateways.", t.GrowthPerSecond, "of", of)
		s.gauge("waiting_clear_seconds", "When nothing will wait at gateways at that rate; 0 unless it is falling.", t.ClearSeconds, "of", of)
	}
}
