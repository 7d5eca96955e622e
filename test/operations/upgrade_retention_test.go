//go:build extras

package operations

import (
	"testing"

	"github.com/weirlog/weir/api"
)

// Until the level rises, a command replaces both limits, and one that it had read first might be out of date.
func TestRetentionSendsBackNoLimitThatItHasRead(t *testing.T) {
	s := startOld(t)
	s.weir("retention", "--max-bytes", "1TiB", "--max-age", "30d")
	for _, flags := range [][]string{{"--max-bytes", "2TiB"}, {"--max-age", "0"}, {"--only-backed-up"}} {
		s.refused("both --max-bytes and --max-age", append([]string{"retention"}, flags...)...)
	}
	if r := weirJSON[api.Retention](s.site, "retention", "--endpoint", s.URL(s.leader())); r.MaxBytes != 1<<40 || r.MaxSeconds != 30*24*60*60 {
		t.Fatalf("the retention is now %+v", r)
	}
}
