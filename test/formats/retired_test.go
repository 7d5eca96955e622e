//go:build extras

package formats

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const retiredPage = "gateways-retired"

// writeRetiredPage saves a gateway with three keys, of which two are retired.
func writeRetiredPage(t *testing.T, set string) {
	data, err := proto.Marshal(&wire.GatewayPage{Version: 9, Gateways: []*wire.GatewayPage_Gateway{
		{Name: "shop", Weight: 1, Keys: make([]byte, 3*api.KeyBytes), Retired: 2},
	}})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(set, retiredPage), data, 0o600))
}

func TestASampleGatewayStillHasItsRetiredKeys(t *testing.T) {
	for _, set := range setsWith(t, retiredPage) {
		data, err := os.ReadFile(filepath.Join(set, retiredPage))
		must(t, err)
		var encoded wire.GatewayPage
		must(t, proto.Unmarshal(data, &encoded))
		page, err := state.DecodePage(0, &encoded)
		must(t, err)
		var s state.State
		s.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{}, Pages: []*state.Page{page}})
		if g := s.Gateways.ByName("shop"); g.Retired != 2 || g.Versions() != 3 {
			t.Errorf("%s: %d keys of %d are retired", set, g.Retired, g.Versions())
		}
	}
}
