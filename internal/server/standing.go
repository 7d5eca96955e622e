package server

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// standingWait outlasts an election, so that one does not pass for a lost majority.
const standingWait = 2 * time.Second

func (l *loop) standing(ctx context.Context) wire.Standing {
	standing, _ := ask(ctx, l, func(answer func(wire.Standing)) {
		l.node.Barrier(standingWait, func(working bool) {
			info := l.node.Info()
			answer(wire.Standing{LogID: info.LogID, Epoch: info.Epoch, Working: working})
		})
	})
	return standing
}
