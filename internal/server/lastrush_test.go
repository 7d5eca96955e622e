package server

import (
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestTheFolderHoldsARushsFiguresUntilItEnds(t *testing.T) {
	folder := memdisk.New()
	keeper := rushKeeper{folder: folder}
	for _, step := range []struct {
		name  string
		grant *wire.Grant
		want  float64
	}{
		{"calm", &wire.Grant{WindowBytes: 1000}, 0},
		{"an onset", &wire.Grant{FairRate: 7000}, 7000},
		{"the steady rush", &wire.Grant{FairRate: 500}, 500},
		{"a small change", &wire.Grant{FairRate: 600}, 500},
		{"a lull", &wire.Grant{FairRate: 90_000, Lull: true}, 500},
		{"its end", &wire.Grant{}, 0},
	} {
		if keeper.follow(step.grant); ReadRush(folder).GetFairRate() != step.want {
			t.Fatalf("after %s the folder holds %v, want a fair rate of %v", step.name, ReadRush(folder), step.want)
		}
	}

	keeper.follow(&wire.Grant{FairRate: 500})
	restarted := rushKeeper{folder: folder}
	if restarted.follow(&wire.Grant{}); ReadRush(folder) != nil {
		t.Error("a rush that ended while the validator was down is still in its folder")
	}
	if err := disk.WriteChecked(folder, rushFile, []byte{0xff}); err != nil || ReadRush(folder) != nil {
		t.Errorf("rubbish gave %v and %v", ReadRush(folder), err)
	}
}
