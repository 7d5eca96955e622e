package stripes

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
)

// A validator that is current sends each entry as a page of its own.
func TestStripesUnpackTheirRowsAtTheSameTime(t *testing.T) {
	const entries, unpackTime = 40 * stripeEntries, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		began, next := time.Now(), uint64(1)
		err := Merge(t.Context(), next, Count, func(_ context.Context, stripe Stripe, deliver Deliver) (err error) {
			for entry := stripe.From(1); err == nil; entry = stripe.From(entry + 1) {
				time.Sleep(unpackTime)
				err = deliver(api.Page{Records: []api.Record{{Position: entry}}}, 1)
			}
			return err
		}, func(page api.Page, _ uint64) error {
			if got := page.Records[0].Position; got != next {
				t.Errorf("position %d came where %d was due", got, next)
			}
			if next++; next > entries {
				return io.EOF
			}
			return nil
		})
		if took, most := time.Since(began), (entries/Count+stripeEntries)*unpackTime; !errors.Is(err, io.EOF) || took > most {
			t.Errorf("it took %v of at most %v, and ended with %v", took, most, err)
		}
	})
}
