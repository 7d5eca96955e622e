package state

import (
	"math"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestEachRetiredKeyKeepsItsEnd(t *testing.T) {
	s := founded(t)
	// at saves and loads the state as if its next batch began at a position, and then runs a command.
	at := func(next uint64, c api.Command, want ...uint64) {
		t.Helper()
		snapshot := s.Snapshot()
		snapshot.Checkpoint.NextPosition = next
		page, err := DecodePage(0, snapshot.Pages[0].Encode())
		if err != nil {
			t.Fatal(err)
		}
		snapshot.Pages[0] = page
		s.Restore(snapshot)
		mustRun(t, s, c)
		for i, end := range want {
			if got := s.Gateways.ByName("shop").SignsBefore(uint32(i + 1)); got != end {
				t.Errorf("at position %d, key %d is said to sign before %d, want %d", next, i+1, got, end)
			}
		}
	}
	rotate := func(seed byte, keepOld bool) api.Command {
		public := api.NewSigner(api.Ed25519, [api.KeyBytes]byte{seed}).PublicKey()
		return api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: public[:], KeepOld: keepOld}}
	}
	const open = math.MaxUint64
	retire := api.Command{RetireKeys: &api.Named{Name: "shop"}}
	mustRun(t, s, add("shop"))
	at(10, rotate(2, true), open, open)
	at(20, retire, 20, open)
	at(0, rotate(3, false), 20, open, open) // on the checkpoint of an earlier release
	at(30, retire, 20, 30, open)
	at(40, api.Command{RevokeGateway: &api.Named{Name: "shop"}}, 20, 30, 40)
}
