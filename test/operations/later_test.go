//go:build extras

package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestASearchAmongForgottenIDsSaysThatItCannotTell(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	lower, higher, highest := datedID(-3*time.Second), datedID(-2*time.Second), datedID(-time.Second)
	for i, id := range []api.ID{higher, lower, highest} {
		s.expectAt(uint64(i+1), id)
	}
	s.weir("trim", "--through", "2", "--yes")
	gateway := s.gateway(s.key)
	// A validator forgets in its own time, and is exact until then.
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		found, err := gateway.FindLater(s.context(), lower, 2)
		if failure, _ := errors.AsType[*api.Error](err); client.HasReason(err, api.Trimmed) && failure.FirstPosition == 3 {
			break
		}
		if err != nil || found.ID != highest || found.Position != 3 || time.Now().After(deadline) {
			t.Fatalf("the first later ID from position 2 on is %s, and the search gives %s at %d: %v", highest, found.ID, found.Position, err)
		}
	}
	// What is forgotten does not matter to these.
	for id, from := range map[api.ID]uint64{lower: 3, higher: 1} {
		if found, err := gateway.FindLater(s.context(), id, from); err != nil || found.ID != highest || found.Position != 3 {
			t.Errorf("a search from %d gives %s at %d: %v", from, found.ID, found.Position, err)
		}
	}
	if found, err := gateway.FindLater(s.context(), api.UnmarkedSearch(lower), 1); err != nil || found.ID != higher || !found.Trimmed {
		t.Errorf("an outbox's search gives %+v: %v", found, err)
	}
}
