package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/partway"
)

func TestTheCursorFollowsASlowReaderAndAQuickOneGetsFewPortions(t *testing.T) {
	records := make([]api.Record, 1000)
	for i := range records {
		records[i].Position = uint64(i + 1)
	}
	for each, mostPortions := range map[time.Duration]int{time.Microsecond: 10, 50 * time.Millisecond: 210, time.Second: 1000} {
		synctest.Test(t, func(t *testing.T) {
			var read, reported uint64
			portions := 0
			err := new(Portions).Deliver(partway.With(t.Context(), func(position uint64) { reported = position }), records, func(portion []api.Record) error {
				took := time.Duration(len(portion)) * each
				if reported != read || portion[0].Position != read+1 || took > max(each, portionTime) {
					t.Fatalf("with %d read and %d reported, %d records came from %d on", read, reported, len(portion), portion[0].Position)
				}
				time.Sleep(took)
				read, portions = read+uint64(len(portion)), portions+1
				return nil
			})
			if err != nil || reported != 1000 || portions > mostPortions {
				t.Errorf("at %v for each, %d records took %d portions: %v", each, reported, portions, err)
			}
		})
	}
}
