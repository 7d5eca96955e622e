//go:build extras

package formats

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

// The sample is a validator's identity as the log stores it, with every field set.
func TestASampleIdentityKeepsEveryField(t *testing.T) {
	want := &wire.Local{
		Format: 1, Name: "v1", RaftId: 11, MovedId: 13, Forked: true, LogId: []byte("sixteen bytes id"), Epoch: 1 << 52, AgeClockUnixNano: 1e18,
		Run: 15, PreviousRun: 17, Start: &wire.Start{RaftId: 11, Id: 19, Entry: &wire.Mark{Index: 4, Term: 2, Position: 3}}, WentBack: true,
		HoldUntilUnix: 19e8, HoldWhat: "a request", HoldGateway: "shop", HoldValidator: "v2",
		Outsiders: []string{"v4", "v5"}, PeerStarts: []*wire.Start{{RaftId: 21, Id: 23, Entry: &wire.Mark{Index: 5, Term: 2, Position: 3}}}, ForkedFrom: []string{"v3"},
	}
	stored, err := os.ReadFile("testdata/v6/local")
	must(t, err)
	if local, err := wire.DecodeLocal(stored); err != nil || !proto.Equal(local, want) {
		t.Errorf("it is %v, %v", local, err)
	}
}
