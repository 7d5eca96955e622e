package server

import (
	"context"
	"errors"
	"log/slog"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/marker"
)

var errUnproved = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has yet to prove that its disk is not an old snapshot; ask another")

// openMarker does without one on a host that has no place for it, which costs only time.
func openMarker(cfg *config.Validator, log *slog.Logger) (m *marker.Marker, release func() error, err error) {
	file, err := marker.Open(cfg)
	if errors.Is(err, marker.ErrNoFolder) {
		log.Warn("every restart will count as a reboot; set runtime_dir to a folder on tmpfs", "error", err)
		return new(marker.Marker), func() error { return nil }, nil
	} else if err != nil {
		return nil, nil, err
	}
	return file.Marker, file.Close, nil
}

func (l *loop) vouch(ctx context.Context, vouch *wire.Vouch) *wire.VouchAnswer {
	// A validator that is still opening its folder has no loop yet.
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if answer, ok := ask(ctx, l, func(answer func(*wire.VouchAnswer)) { answer(l.node.Vouch(vouch)) }); ok {
		return answer
	}
	return &wire.VouchAnswer{Waiting: "it is starting or stopping"}
}
