package ingress

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// holdOutboxReports keeps the reports of a candidate's writes, until they are answered.
func (r *request) holdOutboxReports(s *scratch, c *candidate) {
	for at := c.at; at < c.end(); at++ {
		report := &s.Writes[at].Outbox
		if !report.Given {
			continue
		}
		if r.outboxReports == nil { // a gateway's run of writes usually has one
			r.outboxReports = make([]outboxes.Report, 0, min(len(s.numbers), len(s.candidates)))
		}
		r.outboxReports = append(r.outboxReports, outboxes.Report{Gateway: c.gateway, Write: at, OutboxReport: *report})
	}
}

// passOutboxReports passes on the reports of the writes that are new. A signature does not
// cover the report, and whoever can read the log can send a record again, so only a new
// write shows that the report is the gateway's own.
func (in *Ingress) passOutboxReports(r *request) {
	vouched := slices.DeleteFunc(r.outboxReports, func(held outboxes.Report) bool {
		result := &r.results[held.Write]
		return result.Outcome != api.Committed || result.Duplicate
	})
	if len(vouched) > 0 {
		in.OnOutboxReports(r.deadline.Add(-WriteTimeout), vouched)
	}
}
