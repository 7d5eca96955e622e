package ingress

import "github.com/weirlog/weir/api"

// outboxReport is a report that came with an accepted write.
type outboxReport struct {
	at      int32 // the write's place in its request
	gateway uint32
	api.OutboxReport
}

// holdOutboxReport keeps a write's report, if it has one, until the write is answered.
func (r *request) holdOutboxReport(c *candidate, outbox *api.OutboxReport) {
	if !outbox.Given {
		return
	}
	if r.outboxReports == nil {
		r.outboxReports = r.firstOutboxReport[:0]
	}
	r.outboxReports = append(r.outboxReports, outboxReport{c.at, c.gateway, *outbox})
}

// passOutboxReports passes on the reports of the writes that are new. A signature does not
// cover the report, and whoever can read the log can send a record again, so only a new
// write shows that the report is the gateway's own.
func (in *Ingress) passOutboxReports(r *request) {
	for _, held := range r.outboxReports {
		result := &r.results[held.at]
		if result.Outcome == api.Committed && !result.Duplicate {
			in.OnOutboxReport(r.deadline.Add(-WriteTimeout), held.gateway, held.OutboxReport)
		}
	}
}
