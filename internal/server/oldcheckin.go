package server

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

// hearOldCheckIn takes a report in the form of release 0.4.0, whose signature has been checked.
// It is all that an idle outbox of that release sends, and so must hold the level as its writes do.
func (v *validator) hearOldCheckIn(ctx context.Context, g *state.Gateway, report api.OutboxReport) {
	if report.Source != 0 {
		v.node.State.Tolerates(api.OutdatedOutbox, g.Name)
	}
	ask(ctx, v.loop, func(answer func(api.CheckInResult)) { answer(v.node.CheckIn(g.Number, report)) })
}
