//go:build extras

package operations

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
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

func TestTheOldCommandIsToldThatItCannotRemoveALimit(t *testing.T) {
	t.Parallel()
	s, old := start(t, cluster.Options{Validators: 1}), release020.build(t)
	s.weir("retention", "--max-bytes", "1TiB", "--max-age", "30d")
	for _, flag := range []string{"--max-age", "--max-bytes"} {
		output, err := exec.CommandContext(s.context(), old, "retention", flag, "0", "--profile", s.ProfilePath()).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "release 0.2.0 cannot") {
			t.Errorf("%s 0 gave %v:\n%s", flag, err, output)
		}
	}
}

func TestARepeatThroughTheOtherReleaseGetsTheFirstAnswer(t *testing.T) {
	s := startOld(t)
	upgrade := func(i int) {
		s.must(s.Stop(s.context(), i))
		s.install(clustertest.Binary(t))
		s.must(s.Restart(i))
		s.awaitVoters(upTo(s.Size())...)
	}
	var ticket string
	send := func(i int, seconds int64) {
		t.Helper()
		at := endpoint.Endpoint{URL: s.URL(i), Token: s.Token(), Transport: &http.Transport{}}
		defer at.Close()
		_, err := at.Command(s.context(), api.Command{SetRetention: api.Retention{MaxSeconds: seconds}.Change()}, &ticket)
		s.must(err)
	}
	upgrade(0)
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		ticket = api.NewTicket
		for _, i := range order {
			send(i, 86400)
		}
	}
	for i := 1; i < s.Size(); i++ {
		upgrade(i)
	}
	s.await(0, "the new level", func(status api.Status) bool { return status.Retention.RememberIDSeconds != nil })
	send(0, 86400)
}
