package leader

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

// ErrNotRaised takes the place of an expiry that would not be final.
var ErrNotRaised = hint.Errorf(api.CatchingUp, hint.Moment, "the leader has yet to rule out that these writes commit; ask again")

func (l *Leader) onFloorRequest(from string, m *wire.CommandRequest) {
	c := command{from: from, request: m.Request}
	if l.sequencer == nil || l.options.State.Cluster().Roster.Member(from) == nil {
		l.refuse(c, ErrNotRaised)
		return
	}
	l.sequencer.RaiseFloors(m.Command.RaiseFloors, func(raised bool) {
		if raised {
			l.answer(c, api.CommandResult{}, nil)
		} else {
			l.refuse(c, ErrNotRaised)
		}
	})
}
