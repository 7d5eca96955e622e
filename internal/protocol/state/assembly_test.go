package state

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// crowded has one page, in which every gateway has had all the keys that it may.
func crowded(t *testing.T) *State {
	s := founded(t)
	mustRun(t, s, add("first"))
	gateways := make([]Gateway, pageGateways)
	for i := range gateways {
		gateways[i] = Gateway{Name: fmt.Sprint("g", i), Number: uint32(i + 1), Weight: 1, keys: bytes.Repeat(key(byte(i)), maxKeyVersions)}
	}
	s.Gateways.restore([]*Page{newPage(0, s.Index(), len(gateways), func(at int) Gateway { return gateways[at] })})
	return s
}

func TestAPageOfManyKeysComesInSmallMessages(t *testing.T) {
	for name, meanwhile := range map[string]func(*State, *wire.Fetch) *wire.GatewayPage{
		"nothing": func(*State, *wire.Fetch) *wire.GatewayPage { return nil },
		"a gateway of an earlier part is revoked": func(s *State, _ *wire.Fetch) *wire.GatewayPage {
			mustRun(t, s, api.Command{RevokeGateway: &api.Named{Name: "g0"}})
			return nil
		},
		"release 0.3.0 answers": func(s *State, request *wire.Fetch) *wire.GatewayPage { return s.Gateways.Page(request.At).Encode() },
	} {
		s := crowded(t)
		var a Assembly
		for turn := 0; a.Next() != nil; turn++ {
			request := a.Next()
			if turn > 100 {
				t.Fatalf("%s: it still asks for %v", name, request)
			}
			if request.Piece == wire.Fetch_CHECKPOINT {
				a.OnCheckpoint(s.Snapshot().Checkpoint, nil)
				continue
			}
			var part *wire.GatewayPage
			if turn == 5 {
				part = meanwhile(s, request)
			}
			if part == nil {
				if part = s.Gateways.Page(request.At).EncodePart(request.PartFrom); proto.Size(part) > 2*partBytes {
					t.Fatalf("%s: a part has %d bytes", name, proto.Size(part))
				}
			}
			if err := a.OnPage(int(request.At), part); err != nil {
				t.Fatal(err)
			}
		}
		if !proto.Equal(a.Take().Pages[0].Encode(), s.Gateways.Page(0).Encode()) {
			t.Errorf("%s: the page differs from the source's", name)
		}
	}
}
