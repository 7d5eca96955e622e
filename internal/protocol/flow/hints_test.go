package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// The clients of release 0.2.0 put no other limit on that wait.
func TestTheHintForLookupsCanBeDoubledSixTimes(t *testing.T) {
	if longest := 64 * time.Duration(Refusal(api.LookupsBusy).RetryAfterMS) * time.Millisecond; longest > 8*time.Second {
		t.Errorf("a write may wait for %v", longest)
	}
}
