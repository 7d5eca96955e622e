//go:build extras

package operations

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestRetentionKeepsALimitThatADistantValidatorHasYetToHearOf(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	distant := (s.leader() + 1) % s.Size()
	s.must(s.SetRoundTrip(s.context(), distant, 300*time.Millisecond))
	s.weir("retention", "--max-bytes", "1TiB", "--endpoint", s.URL(s.leader()))
	for range 2 { // the second changes nothing
		s.weir("retention", "--max-age", "30d", "--endpoint", s.URL(distant))
	}
	if r := weirJSON[api.Retention](s, "retention", "--endpoint", s.URL(distant)); r.MaxBytes != 1<<40 || r.MaxSeconds == 0 {
		t.Fatalf("the retention is now %+v", r)
	}
}

// The weir of release 0.2.0 removes a limit by leaving it out, which now keeps it.
func TestACommandThatAnOldReleaseSpellsDifferentlyIsRefused(t *testing.T) {
	t.Parallel()
	s, old := start(t, cluster.Options{Validators: 1}), release020.build(t)
	s.weir("retention", "--max-bytes", "1TiB", "--max-age", "30d")
	for _, flags := range []string{"--max-age 0", "--max-bytes 0", "--max-bytes 3TB --max-age 0", "--max-bytes 0 --max-age 0 --only-backed-up"} {
		args := append(strings.Fields("retention "+flags), "--profile", s.ProfilePath())
		output, err := exec.CommandContext(s.context(), old, args...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), api.HeaderVersion) {
			t.Errorf("%s gave %v:\n%s", flags, err, output)
		}
	}
	if r := weirJSON[api.Retention](s, "retention"); r.MaxBytes != 1<<40 || r.MaxSeconds != 30*24*60*60 || r.OnlyBackedUp != nil {
		t.Errorf("the retention is now %+v", r)
	}
}
