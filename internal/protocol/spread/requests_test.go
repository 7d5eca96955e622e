package spread

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestAnswersToLaterRequestsKeepNoLostOneOpen(t *testing.T) {
	c := newCluster(t, "aaa", false)
	follower := c.validators[1]
	q, source := newRequests(follower.layer.links, &follower.layer.outlet), follower.table.Named(c.leader().name)
	q.open = []request{{first: 2, through: 2, source: source, sentAt: c.now, at: c.now}}
	c.run(5*time.Second, 0)
	q.open = append(q.open, request{first: 3, through: 3, source: source, sentAt: c.now, at: c.now})
	q.onAnswer(c.now, source.Name, &wire.Run{AfterIndex: 2, Entries: c.entries[2:3]})
	if !q.expired(c.now, Standing{Leader: source}, q.open[0]) {
		t.Error("the first request is never repeated")
	}
}
