package leader

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ErrNotBarred takes the place of a too_old that would not be final.
var ErrNotBarred = hint.Errorf(api.LookupsBusy, hint.Election, "the log may have forgotten this ID, and the leader has yet to rule out that it commits; ask again")

// BarRequest asks for sequencer.Sequencer.Bar.
func BarRequest(key record.Key) *wire.Command {
	return &wire.Command{IdLimits: []*wire.IDLimit{{Gateway: key.Gateway, Limit: key.ID[:]}}}
}

func (l *Leader) onBarRequest(now time.Time, from string, m *wire.CommandRequest) {
	c, asked := command{from: from, request: m.Request}, m.Command.IdLimits[0]
	if l.sequencer == nil || l.options.State.Cluster().Roster.Member(from) == nil {
		l.refuse(c, ErrNotBarred)
		return
	}
	key := record.Key{Gateway: asked.Gateway}
	copy(key.ID[:], asked.Limit)
	l.sequencer.Bar(now, key, func(barred bool) {
		if barred {
			l.answer(c, api.CommandResult{}, nil)
		} else {
			l.refuse(c, ErrNotBarred)
		}
	})
}
