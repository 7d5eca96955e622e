package leader

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// recordKeyHolders keeps the log's list of them true, so that no validator must guess about a member that is down.
func (l *Leader) recordKeyHolders(v *View) {
	stored := v.Cluster.GetKeyHolders()
	same := slices.Equal(stored.GetMembers(), v.KeyHolders.GetMembers()) && slices.Equal(stored.GetBrokers(), v.KeyHolders.GetBrokers())
	if same || v.Applied < l.holdersChange {
		return
	}
	if index, ok := l.propose(&wire.Command{KeyHolders: v.KeyHolders}); ok {
		l.holdersChange = index
	}
}
