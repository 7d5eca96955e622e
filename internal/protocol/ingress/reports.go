package ingress

import "github.com/weirlog/weir/api"

// report is an outbox report that came with an accepted write.
type report struct {
	at      int32 // the write's place in its request
	gateway uint32
	api.OutboxReport
}

// holdReport keeps a write's report, if it has one, until the write is answered.
func (r *request) holdReport(c *candidate, outbox api.OutboxReport) {
	if !outbox.Given {
		return
	}
	if r.reports == nil {
		r.reports = r.firstReport[:0]
	}
	r.reports = append(r.reports, report{int32(c.at), c.gateway.Number, outbox})
}

// passReports passes on the reports of the writes that are new in the log. A signature
// does not cover the report, and whoever can read the log can send a record again, so
// only a new write shows that the report is the gateway's own.
func (in *Ingress) passReports(r *request) {
	for _, held := range r.reports {
		if result := &r.results[held.at]; result.Outcome == api.Committed && !result.Duplicate {
			in.OnOutboxReport(r.deadline.Add(-WriteTimeout), held.gateway, held.OutboxReport)
		}
	}
}
