package server

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// rushFile is a checked file with a Grant, which holds flow.RushOf the last one. It exists only in a rush.
	rushFile      = "rush"
	saveRushEvery = 5 * time.Second
	// rushChange is the factor by which the fair rate must move to be worth the syncs.
	rushChange = 2
)

// ReadRush returns nil unless the validator stopped in a rush. The figures are only a first guess, so damage is no error.
func ReadRush(folder disk.FS) *wire.Grant {
	var grant wire.Grant
	if data, err := disk.ReadChecked(folder, rushFile); err != nil || proto.Unmarshal(data, &grant) != nil {
		return nil
	}
	return flow.RushOf(&grant)
}

// keepRush carries a rush's figures over a restart of all validators.
func (l *loop) keepRush(ctx context.Context, folder disk.FS) {
	keeper := rushKeeper{folder: folder}
	for pause.For(ctx, saveRushEvery) {
		if grant := new(l.node.Ingress.View()).RecentGrant(time.Now()); grant != nil && grant.Stop == "" {
			keeper.follow(grant)
		}
	}
}

// rushKeeper makes the file follow the grants. What fails is tried again with the next.
type rushKeeper struct {
	folder disk.FS
	// fairRate is the one in the file, or zero if there is no file. It is unknown at first.
	fairRate float64
	known    bool
}

func (k *rushKeeper) follow(grant *wire.Grant) {
	rate := grant.FairRate
	if grant.Lull || k.known && rate <= rushChange*k.fairRate && k.fairRate <= rushChange*rate {
		return
	}
	err := k.save(flow.RushOf(grant))
	k.fairRate, k.known = rate, err == nil || rate == 0 && errors.Is(err, fs.ErrNotExist)
}

func (k *rushKeeper) save(rush *wire.Grant) error {
	if rush == nil {
		return k.folder.Remove(rushFile)
	}
	data, err := proto.Marshal(rush)
	if err != nil {
		return err
	}
	return disk.WriteChecked(k.folder, rushFile, data)
}
