package validator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

func TestALagGrowsThoughItsRecordGivesNoTime(t *testing.T) {
	for name, timeNear := range map[string]func(uint64) (time.Time, error){
		"undated":          func(uint64) (time.Time, error) { return time.Time{}, nil },
		"unreadable":       func(uint64) (time.Time, error) { return time.Time{}, errors.New("no bucket") },
		"dated a day late": func(uint64) (time.Time, error) { return time.Now().Add(24 * time.Hour), nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			times, all := new(lagTimes), state.Consumers{{Name: "settlement", Shards: []*wire.Shard{{Position: 3}}}}
			for range 400 {
				times = times.next(4, all, timeNear)
				time.Sleep(lagEvery)
			}
			if lag := times.seconds(shardName{"settlement", 0}, 3); lag != 400 {
				t.Errorf("after 400 s behind a record that is %s, the lag is %v s", name, lag)
			}
		})
	}
}
