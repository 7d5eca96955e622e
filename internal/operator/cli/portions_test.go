package cli

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
)

func TestTheCursorFollowsASlowReaderAndAQuickOneGetsFewPortions(t *testing.T) {
	const count, lineBytes, pipeBytes = 4000, 100, 64 << 10
	records := make([]api.Record, count)
	for i := range records {
		records[i].Position, records[i].Payload = uint64(i+1), []byte(strings.Repeat("x", lineBytes-1))
	}
	for _, c := range []struct {
		// The reader takes the first half at one speed, and the rest at another.
		each         [2]time.Duration
		mostPortions int
	}{
		{[2]time.Duration{time.Microsecond, time.Microsecond}, 20},
		{[2]time.Duration{50 * time.Millisecond, 50 * time.Millisecond}, 810},
		{[2]time.Duration{time.Second, time.Second}, count},
		{[2]time.Duration{time.Microsecond, time.Second}, count},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pipe bytes.Buffer
			var read, done uint64
			portions := 0
			p := Portions{Printer: RecordFormat{Raw: true}.Printer(&pipe), Done: func(_ context.Context, r api.Record) { done = r.Position }}
			p.AwaitRead = func(_ context.Context, unread func(int)) error {
				took := time.Duration(pipe.Len()/lineBytes) * c.each[0]
				if portions++; pipe.Len() > pipeBytes || took > max(c.each[0], portionTime) {
					t.Fatalf("at %v for each, a portion has %d bytes", c.each, pipe.Len())
				}
				for ; pipe.Len() > 0; read++ {
					pipe.Next(lineBytes - 1)
					if unread(pipe.Len()); done != read {
						t.Fatalf("with %d records read whole, %d are done", read, done)
					}
					time.Sleep(c.each[read*2/count])
					pipe.Next(1)
				}
				return nil
			}
			if err := p.Deliver(t.Context(), records); err != nil || read != count || done != count || portions > c.mostPortions {
				t.Errorf("at %v for each, %d records were read and %d done, in %d portions: %v", c.each, read, done, portions, err)
			}
		})
	}
}
