package server

import (
	"context"

	"github.com/weirlog/weir/internal/network/wire"
)

func (l *loop) standing(ctx context.Context) wire.Standing {
	standing, _ := ask(ctx, l, func(answer func(wire.Standing)) { l.node.Standing(answer) })
	return standing
}
