package api_test

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestACursorIsTakenOnlyWhereItHasPassedNoRecordOver(t *testing.T) {
	day := func(month time.Month, day int) time.Time { return time.Date(2030, month, day, 0, 0, 0, 0, time.UTC) }
	created := func(since, until time.Time) api.Filter { return api.Filter{CreatedSince: since, CreatedUntil: until} }
	shard := func(index, of uint32) api.Filter { return api.Filter{Shard: api.Shard{Index: index, Of: of}} }
	january, february, shop := created(day(1, 1), day(2, 1)), created(day(2, 1), day(3, 1)), api.Filter{Gateway: "shop"}
	shopsJanuary, withUndated := january, january
	shopsJanuary.Gateway, withUndated.IncludeUndated = "shop", true
	for name, c := range map[string]struct {
		first, second api.Filter
		taken         bool
	}{
		"the same month":                 {january, january, true},
		"the same month in another zone": {january, created(day(1, 1).In(time.FixedZone("", 3600)), day(2, 1)), true},
		"with its undated records":       {january, withUndated, true},
		"everything, then a month":       {api.Filter{}, january, true},
		"a month, then one gateway's":    {january, shopsJanuary, true},
		"a gateway, then its month":      {shop, shopsJanuary, true},
		"a year, then a month":           {created(day(1, 1), day(13, 1)), february, true},
		"a month, then a day":            {january, created(day(1, 9), day(1, 10)), true},
		"a start in time, then none":     {api.Filter{Since: day(1, 1)}, api.Filter{}, true},
		"a shard, then half of it":       {shard(1, 2), shard(3, 4), true},
		"the only shard, then no filter": {shard(0, 1), api.Filter{}, true},
		"the next month":                 {january, february, false},
		"the month before":               {february, january, false},
		"a later end":                    {api.Filter{Until: day(1, 1)}, api.Filter{Until: day(1, 2)}, false},
		"an earlier start of a range":    {api.Filter{Since: day(2, 1), Until: day(3, 1)}, api.Filter{Since: day(1, 1), Until: day(3, 1)}, false},
		"a later start of a range":       {api.Filter{Since: day(1, 1), Until: day(3, 1)}, api.Filter{Since: day(2, 1), Until: day(3, 1)}, true},
		"a start, then an end too":       {api.Filter{Since: day(1, 9)}, api.Filter{Since: day(1, 9), Until: day(3, 1)}, true},
		"a start, then an earlier range": {api.Filter{Since: day(2, 1)}, api.Filter{Since: day(1, 1), Until: day(2, 1)}, false},
		"a start, then all up to an end": {api.Filter{Since: day(2, 1)}, api.Filter{Until: day(3, 1)}, false},
		"a start, then a month by IDs":   {api.Filter{Since: day(2, 1)}, january, false},
		"a start, then a later one":      {api.Filter{Since: day(1, 9)}, api.Filter{Since: day(1, 10), Gateway: "shop"}, true},
		"a start, then a later month":    {api.Filter{Since: day(1, 1)}, api.Filter{Since: day(2, 1), Until: day(3, 1)}, true},
		"a start, then later and by IDs": {api.Filter{Since: day(1, 1)}, api.Filter{Since: day(1, 9), CreatedUntil: day(3, 1)}, true},
		"a start, then a start by IDs":   {api.Filter{Since: day(2, 1)}, api.Filter{CreatedSince: day(1, 1)}, false},
		"part of a month, then all":      {api.Filter{Since: day(1, 9), CreatedSince: day(1, 1), CreatedUntil: day(2, 1)}, january, false},
		"the other time":                 {january, api.Filter{Since: day(1, 1), Until: day(2, 1)}, false},
		"a month, then everything":       {january, api.Filter{}, false},
		"one gateway's, then the month":  {shopsJanuary, january, false},
		"another gateway":                {shop, api.Filter{Gateway: "bank"}, false},
		"another shard":                  {shard(1, 4), shard(2, 4), false},
		"a larger shard":                 {shard(1, 4), shard(1, 2), false},
	} {
		cursor, err := api.ParseCursor(api.Cursor{Log: api.LogID{1}, Epoch: 1, Term: 2, Position: 3}.Under(c.first).String())
		if err != nil || cursor.Term != 2 {
			t.Fatalf("%s: the cursor came back as %+v, %v", name, cursor, err)
		}
		if err := cursor.CheckFilter(c.second); (err == nil) != c.taken {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAStoredCursorKeepsItsTag(t *testing.T) {
	filter := api.Filter{Until: time.UnixMilli(3), CreatedSince: time.UnixMilli(1), CreatedUntil: time.UnixMilli(2), Gateway: "shop", Shard: api.Shard{Index: 3, Of: 8}}
	const stored = "3.7304892626283528194.1.01000000000000000000000000000000"
	if text := (api.Cursor{Log: api.LogID{1}, Epoch: 1, Term: 2, Position: 3}).Under(filter).String(); text != stored {
		t.Errorf("the cursor is now %s", text)
	}
}

func TestATermThatLeavesNoRoomForATagIsLeftUnknown(t *testing.T) {
	cursor := api.Cursor{Log: api.LogID{1}, Epoch: 1, Term: 1<<40 + 1, Position: 3}.Under(api.Filter{Gateway: "shop"})
	if got, err := api.ParseCursor(cursor.String()); err != nil || got.Term != 0 || got.Tag != cursor.Tag {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNoEarlierRangeTakesTheCursorOfAMonthsStart(t *testing.T) {
	start := time.Date(2030, time.February, 1, 0, 0, 0, 0, time.UTC)
	cursor := api.Cursor{Position: 3}.Under(api.Filter{Since: start})
	for hours := -5000; hours <= 5000; hours += 3 {
		since := start.Add(time.Duration(hours) * time.Hour)
		if err := cursor.CheckFilter(api.Filter{Since: since, Until: since.Add(time.Hour)}); (err == nil) != (hours >= 0) {
			t.Fatalf("a range from %v got %v", since, err)
		}
	}
}
