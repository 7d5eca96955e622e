package cli_test

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestOnlyAWideLineIsSharedAmongStretches(t *testing.T) {
	const last, recordBytes = 95_000, 1000
	for bytesPerSecond, want := range map[int]int{16_000: 1, 125_000: 1, 10_000_000: 7} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var reading, most int
			count := func(change int) {
				mu.Lock()
				defer mu.Unlock()
				reading += change
				most = max(most, reading)
			}
			payload := make([]byte, recordBytes)
			read := func(_ context.Context, query client.Query) (api.Page, error) {
				count(1)
				defer count(-1)
				page := api.Page{Next: query.From, Last: last}
				for ; len(page.Records) < query.Limit && page.Next <= last; page.Next++ {
					page.Records = append(page.Records, api.Record{Position: page.Next, Payload: payload})
				}
				time.Sleep(time.Duration(len(page.Records)) * recordBytes * time.Second / time.Duration(bytesPerSecond))
				return page, nil
			}
			var visited uint64
			err := cli.ReadRange(t.Context(), cli.SizedToLine(read), client.Query{From: 1}, math.MaxUint64, func(r *api.Record) error {
				if visited++; r.Position != visited {
					t.Fatalf("position %d came where %d was due", r.Position, visited)
				}
				return nil
			})
			if err != nil || visited != last || most != want {
				t.Errorf("at %d bytes a second it read %d records, with %d requests at once, want %d: %v", bytesPerSecond, visited, most, want, err)
			}
		})
	}
}
