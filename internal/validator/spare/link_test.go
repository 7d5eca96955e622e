package spare

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplaysYieldFullLinksToWritesAndLiveReadersNeedNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece, free, live = 100 << 10, 10 << 20, 950
		u := Usage{Last: 1000, RushRecords: 100}
		link := NewLink(func() Usage { return u })
		read := func(position uint64, length time.Duration) (bytesPerSecond float64) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second * piece / free) {
				if link.Wait(context.Background(), position, 3*time.Second) {
					link.Sent(position, piece)
					bytesPerSecond += piece / length.Seconds()
				}
			}
			return bytesPerSecond
		}
		for _, step := range []struct {
			name        string
			rush, full  bool
			position    uint64
			after       time.Duration
			least, most float64
		}{
			{"full links alone", false, true, old, 10 * time.Second, 0.9 * free, 2 * free},
			{"a rush alone", true, false, old, 10 * time.Second, 0.9 * free, 2 * free},
			{"both", true, true, old, 10 * time.Second, 0.8 * leastLinkRate, 1.2 * leastLinkRate},
			{"both, for a live reader", true, true, live, time.Second, 0.9 * free, 2 * free},
			{"just after", false, false, old, time.Second, leastLinkRate, free / 10},
			{"long after", false, false, old, linkFreeAfter, 0.9 * free, 2 * free},
		} {
			u.Rush, u.LinksFull = step.rush, step.full
			read(step.position, step.after)
			if got := read(step.position, 5*time.Second); got < step.least || got > step.most {
				t.Errorf("%s: %.0f bytes a second, want %.0f to %.0f", step.name, got, step.least, step.most)
			}
		}
	})
}
