package outbox

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// doubted keeps, from one pass to the next, the entries that have come back in doubt. An entry knows
// where the log ended before it left, and so can still prove that it has not committed, as its row cannot.
type doubted struct {
	epoch  uint64
	claims map[api.ID]doubtedClaim
}

type doubtedClaim struct {
	entry  client.Entry
	before exposure
}

func (d *doubted) remember(t *tx, c *claim) {
	if d.epoch != t.Epoch || d.claims == nil {
		*d = doubted{t.Epoch, map[api.ID]doubtedClaim{}}
	}
	if c.before.uncommitted() && !c.Committed() && len(d.claims) < fullWindow.calls*fullWindow.writes {
		entry := c.Entry
		entry.Payload, entry.OnCommit, entry.Result = nil, nil, api.Result{}
		d.claims[c.ID] = doubtedClaim{entry, c.before}
	}
}

// recall gives a new claim what is remembered of it, unless another copy of the folder may have sent it too.
func (d *doubted) recall(t *tx, c *claim) {
	if known, ok := d.claims[c.ID]; ok && d.epoch == t.Epoch && later(c.row.ID, t.Lineage.DoubtThrough) {
		c.Entry, c.before = known.entry, known.before
	}
	delete(d.claims, c.ID)
}
