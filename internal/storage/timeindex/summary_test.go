package timeindex

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestASummaryGivesNoShardTheCountOfTheWholeLog(t *testing.T) {
	var s Summary
	s.Add([]record.Head{{Key: record.Key{Gateway: 1}}, {Key: record.Key{Gateway: 2}}, {Key: record.Key{Gateway: 2}}}, record.Date{})
	for _, f := range []api.Filter{{Since: time.UnixMilli(1)}, {CreatedSince: time.UnixMilli(1)}} {
		for shard, want := range map[api.Shard]uint64{{}: 3, {Of: 1}: 3, {Of: 2}: 1, {Index: 1, Of: 2}: 2} {
			f.Shard = shard
			if undated, ok := s.Skippable(&f, 0); ok && undated != want || !ok && shard.Of <= 1 {
				t.Errorf("shard %q has %d undated records, and got %d, %v", shard, want, undated, ok)
			}
		}
	}
}

func datedHead(unixMilli int64, gateway uint32) record.Head {
	h := headAt(unixMilli)
	h.Gateway = gateway
	return h
}

const today, year = 1_800_000_000_000, 365 * 86_400_000

var nextMonth = api.Filter{CreatedSince: time.UnixMilli(today + 1000), CreatedUntil: time.UnixMilli(today + year/12)}

func TestIDsOfTheFutureLeaveTheNextMonthsFree(t *testing.T) {
	var all Summary
	for block := range int64(10) {
		heads := []record.Head{datedHead(today, 1)}
		for i := range int64(20) {
			heads = append(heads, datedHead(today+year/2+(block*20+i)*year, 1), datedHead(today-(2+i)*2*year, 2))
		}
		var s Summary
		s.Add(heads, record.Date{UnixMilli: today, Known: true})
		if all.Merge(&s); all.MayMatch(&nextMonth, 0) {
			t.Fatalf("after block %d the IDs are in %v", block, all.created.intervals)
		}
	}
}

func TestAnIDOfAnUnlikelyDateIsUndatedInAMonth(t *testing.T) {
	for at, stray := range map[int64]bool{today / 1000: true, today / 1000 << 12: true, today - year: false, today + year: false} {
		var s Summary
		head := datedHead(at, 1)
		s.Add([]record.Head{head}, record.Date{UnixMilli: today, Known: true})
		_, undated := nextMonth.TestTimes(api.TimeOf(today), head.ID)
		if _, skips := s.Skippable(&nextMonth, 0); undated != stray || skips == stray || s.HasStrays(&nextMonth, 1) != stray || s.HasStrays(&nextMonth, 2) {
			t.Errorf("an ID of %v is undated: %t, and its block is skipped: %t", time.UnixMilli(at), undated, skips)
		}
	}
}

func TestAStrayThatAnEarlierReleaseSummarizedMayBeAnyGateways(t *testing.T) {
	date := record.Date{UnixMilli: today, Known: true}
	var noted, random Summary
	noted.Add([]record.Head{datedHead(today/1000<<12, 1)}, date)
	var undated record.Head
	undated.Gateway = 2
	random.Add([]record.Head{undated}, date)
	earlier := []byte{1, 0, 0, 0, 0, 0, 1, 5, 0} // one ID of 1970, and no gateway
	for encoded, anyones := range map[string]bool{string(earlier): true, string(noted.Append(nil)): false} {
		all := random
		for range 2 {
			part, err := ParseSummary([]byte(encoded))
			if all.Merge(&part); err != nil || !all.HasStrays(&nextMonth, 1) || all.HasStrays(&nextMonth, 3) != anyones {
				t.Errorf("%x gave %+v, %v", encoded, all, err)
			}
			encoded, all = string(all.Append(nil)), Summary{}
		}
	}
}
