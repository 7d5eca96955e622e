package state

import (
	"strconv"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/ids"
)

func TestNoGatewayIsRegisteredWhoseIDsTheIndexCouldNotBar(t *testing.T) {
	s, public := founded(t), key(1)
	most := make([]Gateway, ids.MaxGateways-1)
	for i := range most {
		most[i] = Gateway{Name: strconv.Itoa(i), Number: uint32(i + 1), Weight: 1, keys: public}
	}
	s.Gateways.put(s.Index(), most...)
	if err := run(t, s, add("last", "late")); api.ReasonOf(err) != api.Rejected || s.Gateways.ByName("last") != nil {
		t.Errorf("one too many got %v", err)
	}
	mustRun(t, s, add("last"))
	mustRun(t, s, add("last")) // a repeat adds none
	if _, _, err := s.Snapshot().WithRevokedGateway("weir-lost", key(2)); err != nil {
		t.Errorf("a salvage cannot name its voids: %v", err)
	}
}
