//go:build extras

package operations

import (
	"net/http"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// A repeat is known by the digest of its stored text, which both releases must therefore spell alike.
func TestARepeatThroughTheOtherReleaseGetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	s, current := startSmallOld(t), clustertest.Binary(t)
	var ticket string
	send := func(i int) {
		t.Helper()
		at := endpoint.Endpoint{URL: s.URL(i), Token: s.Token(), Transport: &http.Transport{}}
		defer at.Close()
		_, err := at.Command(s.context(), api.Command{SetRetention: api.Retention{MaxSeconds: 86400}.Change()}, &ticket)
		s.must(err)
	}
	s.must(s.Stop(s.context(), 0))
	s.install(current)
	s.must(s.Restart(0))
	s.awaitVoters(0, 1, 2)
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		ticket = api.NewTicket
		for _, i := range order {
			send(i)
		}
	}
	s.upgradeValidators(current)
	send(0)
}
