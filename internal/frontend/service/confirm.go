package service

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

var errTakesNoWrites = hint.Errorf(api.CatchingUp, hint.Election, "this validator is in no cluster that takes writes just now; ask another")

// Info is Service.Info. If confirm is set, it gives one that is Confirmed, or fails.
func Info(ctx context.Context, svc Service, confirm bool) (api.Info, error) {
	if !confirm {
		return svc.Info(), nil
	}
	if err := svc.Await(ctx, 0); err != nil {
		return api.Info{}, err
	}
	info := svc.Info()
	if info.EpochUnconfirmed {
		return api.Info{}, errTakesNoWrites
	}
	info.Confirmed = true
	return info, nil
}
