package cli

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestABoundIsRaisedOnlyWhereEveryDiskHasRoom(t *testing.T) {
	with := func(freeMiB int64) Answer[api.Status] {
		return Answer[api.Status]{Value: api.Status{Ready: true, Bound: api.Bound{MaxBacklogBytes: 128 << 20}, Storage: api.StorageStatus{FreeBytes: freeMiB << 20}}}
	}
	for _, c := range []struct {
		freeMiB, boundMiB int64
		refused           bool
	}{{1152, 1024, false}, {1151, 1024, true}, {100, 64, false}, {0, 1024, false}} {
		if err := CheckRoomForBound([]Answer[api.Status]{with(1 << 20), with(c.freeMiB)}, c.boundMiB<<20); (err != nil) != c.refused {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
