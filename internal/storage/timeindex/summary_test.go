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
