//go:build extras

package operations

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// Until the level rises, the command must name the limit that it leaves alone.
func TestRetentionKeepsALimitThatADistantValidatorHasYetToHearOf(t *testing.T) {
	s := startOld(t)
	distant := (s.leader() + 1) % s.Size()
	s.must(s.SetRoundTrip(s.context(), distant, 300*time.Millisecond))
	s.weir("retention", "--max-bytes", "1TiB", "--endpoint", s.URL(s.leader()))
	s.weir("retention", "--max-age", "30d", "--endpoint", s.URL(distant))
	if r := weirJSON[api.Retention](s.site, "retention", "--endpoint", s.URL(distant)); r.MaxBytes != 1<<40 || r.MaxSeconds == 0 {
		t.Fatalf("the retention is now %+v", r)
	}
}
