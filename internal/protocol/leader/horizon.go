package leader

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// ageIDs tells the log of the time that has passed in this term, while IDs wait to be forgotten.
func (l *Leader) ageIDs(v *View) {
	every, passed := state.AgeIDsEvery(v.Cluster), v.Now.Sub(l.idsAgedAt).Truncate(time.Second)
	if every == 0 || passed < every || len(l.commands) > 0 {
		return
	}
	l.idsAgedAt = v.Now
	l.commands = append(l.commands, command{from: l.options.Name, stored: &wire.Command{AgeIdsSeconds: int64(passed.Seconds())}})
}
