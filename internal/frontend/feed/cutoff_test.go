package feed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// cutOff serves its own copy, and reaches no leader.
type cutOff struct{ *servicetest.Fake }

func (c cutOff) Await(ctx context.Context, minPosition uint64) error {
	if minPosition == 0 {
		return api.Errorf(api.NoLeader, "cut off")
	}
	return c.Fake.Await(ctx, minPosition)
}

func TestATailWithAMinPositionEndsOnAValidatorThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := servicetest.New()
		fake.Commit(servicetest.Writes(1, 1))
		reader := open(t, fake, 1)
		reader.svc, reader.request.MinPosition = cutOff{fake}, 1
		_, ended := follow(t.Context(), reader)
		select {
		case err := <-ended:
			if api.ReasonOf(err) != api.NoLeader {
				t.Errorf("it ended with %v", err)
			}
		case <-time.After(2 * longestSilence):
			t.Error("it goes on")
		}
	})
}

func TestAPassOpensNothingOnAValidatorThatIsCutOff(t *testing.T) {
	fake := servicetest.New()
	fake.Commit(servicetest.Writes(1, 1))
	_, err := Open(t.Context(), cutOff{fake}, limits.New(config.Limits{Readers: 1, Connections: 100}), Request{
		Owner: &service.Owner{Gateway: "shop", Recheck: func() error { return nil }},
		Start: service.Start{From: 1, MinPosition: 1, Epoch: servicetest.Epoch},
	})
	if api.ReasonOf(err) != api.NoLeader {
		t.Errorf("it opens with %v", err)
	}
}
