package outboxes

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAReportFromBeforeTheEpochSettlesNothing(t *testing.T) {
	log, deadline := api.LogID{1}, time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	then, now := deadline.Add(5*time.Minute), deadline.Add(10*time.Minute)
	emptied := func() *Table {
		table := tableAt(deadline)
		table.Follow(deadline, 1, true)
		table.Take(then, 1, api.OutboxReport{Source: 7})
		table.Take(then, 1, api.OutboxReport{Source: 8})
		return table
	}
	recalled := func(from *Table, header []byte, epoch uint64) *Table {
		saved, _ := from.Save(now, 0, shopName)
		for i := range saved {
			header = saved[i].Append(header)
		}
		saved, err := ParseSaved(header, log, epoch)
		if err != nil {
			t.Fatal(err)
		}
		table := tableAt(now)
		table.Follow(now, epoch, true)
		for _, report := range saved {
			table.Recall(now, 1, report)
		}
		return table
	}
	ranOn := func() *Table {
		table := emptied()
		table.Follow(then.Add(time.Minute), 2, true)
		return table
	}
	grown := emptied()
	grown.Carry(2)
	grown.Follow(then.Add(time.Minute), 2, true)
	copied := tableAt(now)
	copied.OnPeerReports(now, ranOn().Page(now, &wire.Outboxes_Page{From: 1, Rows: 9}), 1)
	for how, c := range map[string]struct {
		table *Table
		open  int
	}{
		"in the same epoch":               {emptied(), 0},
		"after a restart in it":           {recalled(emptied(), SavedHeader(log, 1), 1), 0},
		"at a validator that ran on":      {ranOn(), 2},
		"after a growth":                  {grown, 0},
		"after its restart":               {recalled(ranOn(), SavedHeader(log, 2), 2), 2},
		"at one that has copied it":       {copied, 2},
		"after a recovery":                {recalled(emptied(), SavedHeader(log, 1), 2), 2},
		"from a file that names no epoch": {recalled(emptied(), []byte("weir-reports 1 "+log.String()+"\n"), 2), 2},
	} {
		for _, source := range []uint32{7, 8, 0} {
			open := 0
			for _, g := range c.table.Unsettled(now, deadline, 0, 1, shopName).Gateways {
				open += len(g.Outboxes)
			}
			if open != c.open {
				t.Errorf("%s, %d outboxes are unsettled, want %d", how, open, c.open)
			}
			c.table.Take(now, 1, api.OutboxReport{Source: source})
			c.open = max(c.open-1, 0)
		}
	}
}
