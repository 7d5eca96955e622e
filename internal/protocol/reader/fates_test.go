package reader

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// floored returns a script with a floor over the first second of 1970, and asks for the fate of an ID from then.
func floored(t *testing.T) (s *script, fate func() (api.Fate, error)) {
	s = newScript(t)
	set, err := state.Encode(&api.Command{SetDeadline: &api.SetDeadline{Names: []string{"shop"}, MS: 1000}})
	s.must(err)
	s.command(set)
	s.command(&wire.Command{RaiseFloors: &wire.RaiseFloors{Epoch: api.FirstEpoch, Spans: []int64{1, 0, 1000}}})
	id := api.ID{8: 0x80}
	binary.BigEndian.PutUint64(id[:], 500<<16|7<<12)
	fate = func() (api.Fate, error) {
		fates, _, err := s.Fates(1, []api.ID{id}, time.Unix(10, 0))
		if err != nil {
			return "", err
		}
		return fates[0], nil
	}
	if got, err := fate(); got != api.FateExpired {
		t.Fatalf("its fate is %q, %v", got, err)
	}
	return s, fate
}

func TestAnIDThatASalvageMayHaveLostIsNotCalledExpired(t *testing.T) {
	s, fate := floored(t)
	s.state.Cluster().LostIds = &wire.LostIDs{Spans: []int64{500, 500}, Position: 45, Gateways: 1}
	if got, err := fate(); got != api.FateTooOld {
		t.Fatalf("its fate is %q, %v", got, err)
	}
}

// A peer's checkpoint can bring the floors before the log has the payments that came before them.
func TestNoFateIsGivenWhileTheFloorsAreAheadOfTheLog(t *testing.T) {
	s, fate := floored(t)
	ahead := s.state.Snapshot()
	ahead.Checkpoint.Index += 10
	s.state.Restore(ahead)
	if got, err := fate(); api.ReasonOf(err) != api.CatchingUp {
		t.Fatalf("its fate is %q, %v", got, err)
	}
}
