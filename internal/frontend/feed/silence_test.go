package feed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// leaderless takes a time to find a leader.
type leaderless struct {
	*servicetest.Fake
	lasts time.Duration
}

func (l leaderless) Await(ctx context.Context, _ uint64) error {
	if !pause.For(ctx, l.lasts) {
		return api.Errorf(api.NoLeader, "no leader")
	}
	return nil
}

func TestAWaitForALeaderDoesNotLengthenATailsSilence(t *testing.T) {
	for lasts := time.Duration(0); lasts < 7*time.Second; lasts += 400 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			fake := servicetest.New()
			reader := open(t, fake, 1)
			reader.svc = leaderless{fake, lasts}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			heardAt := time.Now()
			hear := func(*[]byte) error {
				if silence := time.Since(heardAt); silence > longestSilence {
					t.Errorf("with waits of %v, it was silent for %v", lasts, silence)
				}
				heardAt = time.Now()
				return nil
			}
			_ = reader.Follow(ctx, hear) // its error is sent too
			_ = hear(nil)
		})
	}
}
