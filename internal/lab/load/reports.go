package load

import (
	"time"

	"github.com/weirlog/weir/api"
)

// report is a sender's word, at some time, on its backlog and when the oldest of that arrived.
func (s *shard) report(g *sender, waiting int, oldest, at time.Duration) api.OutboxReport {
	report := api.NewOutboxReport(int64(waiting), at-oldest)
	report.TimeUS = (s.sinceEpoch + at).Microseconds()
	if *g.group.Outboxes > 1 {
		report.Source = uint32(g.outbox) + 1
	}
	return report
}

// reportWith is the report that rides with a write.
func (s *shard) reportWith(w *write) api.OutboxReport {
	if w.sender.group.NoReports {
		return api.OutboxReport{}
	}
	return s.report(w.sender, int(w.waiting), w.arrived, w.counted)
}

// checkIn reports the backlog of a sender that is held back, as the clients do.
func (s *shard) checkIn(g *sender, now time.Duration) {
	if g.group.NoReports || !g.checkIns.Stale(now, &g.pacer) || !g.checkIns.Due(now, uint32(g.waiting())) {
		return
	}
	oldest := s.schedule.Load().arrival(g.group, g.unsent.expectedCount)
	if reported := g.order.unsent(); len(reported) > 0 {
		oldest = reported[0].arrived
	} else if len(g.again) > 0 {
		oldest = g.again[0].arrived
	}
	request := api.NewCheckIn(g.name(), s.report(g, g.waiting(), oldest, now))
	request.Signature = s.options.Population.sign(&g.identity, uint64(now), request.Signed(s.options.LogID))
	s.options.Observer.CheckIn(request)
}
