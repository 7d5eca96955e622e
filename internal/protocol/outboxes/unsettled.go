package outboxes

import (
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// reportMargin allows for the clocks of merchants.
	reportMargin = time.Minute
	// unsettledRows ends a page.
	unsettledRows = 1000
)

// Unsettled lists the gateways, after a number, whose reports do not show that they have sent everything from before a deadline.
func (t *Table) Unsettled(at, deadline time.Time, after uint32, registered int, name Namer) api.UnsettledPage {
	page := api.UnsettledPage{Gateways: []api.GatewayOutbox{}, KnownSeconds: seconds(t.known(at).Milliseconds())}
	now, listed := t.moment(at), 0
	sinceMS := now.unixMicro/1000 - deadline.UnixMilli()
	for gateway := after; int64(gateway) < int64(registered); {
		if listed >= unsettledRows || gateway-after == rowsPerStep {
			page.Next = gateway
			break
		}
		gateway++
		var total sum
		var open []api.SourceOutbox
		hasOutbox := false
		for r := range t.rows(gateway) {
			isOutbox, age := r.source != 0 && r.flags&forgotten == 0, r.ageMS(now)
			hasOutbox = hasOutbox || isOutbox
			unheard := isOutbox && (age+reportMargin.Milliseconds() > sinceMS || t.flagsOf(r)&doubted != 0)
			if unheard || (isOutbox || r.waiting > 0) && age+int64(r.oldestMS) >= sinceMS {
				total.add(r, now)
				open = append(open, t.describe(r, now))
			}
		}
		if len(open) > 0 || !hasOutbox {
			g := total.describe(name(gateway), false)
			g.Reported, g.Outboxes = hasOutbox, open
			page.Gateways, listed = append(page.Gateways, g), listed+max(len(open), 1)
		}
	}
	return page
}
