//go:build extras

package formats

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/server"
	"github.com/weirlog/weir/internal/storage/disk"
)

// rushingFolder holds what a data folder has only in a rush.
const rushingFolder = "rushing"

func TestASampleOfARushsFiguresStillOpens(t *testing.T) {
	for _, set := range setsWith(t, rushingFolder) {
		folder, err := disk.OpenDir(copyOf(t, set, rushingFolder))
		must(t, err)
		if got := server.ReadRush(folder); !proto.Equal(got, &wire.Grant{FairRate: 7000.5, WriteBytes: 250, Weight: 2}) {
			t.Errorf("%s: it opens as %v", set, got)
		}
		must(t, folder.Close())
	}
}
