package nearest_test

import (
	"context"
	"slices"
	"testing"
	"time"
)

// avoid has a near server say that it is slow.
func (w *world) avoid(server int) {
	for turn := range w.Round(context.Background(), false) {
		if turn.Endpoint == w.servers[server] {
			turn.Avoid()
		}
	}
}

func TestASlowServerIsSparedForLongerEachTimeButOnlyForANearOne(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		uses := func(d time.Duration, want ...int) {
			t.Helper()
			if _, used := w.load(d, timeout, 3, true); !slices.Equal(used, want) {
				t.Fatalf("used %v, want %v", used, want)
			}
		}
		uses(time.Second, 0, 1, 2)
		for _, rest := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
			w.avoid(1)
			uses(rest-100*time.Millisecond, 0, 2)
			uses(time.Second, 0, 1, 2)
		}
		w.avoid(1)
		w.avoid(2)
		uses(time.Second, 0, 2)
		w.avoid(2)
		uses(500*time.Millisecond, 0, 1)
		w.Remove("0")
		w.Remove("1")
		uses(400*time.Millisecond, 2)
	})
}
