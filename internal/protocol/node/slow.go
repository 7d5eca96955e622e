package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/rank"
)

// nameSlowVoters fills in why the ranking of leaders takes any of them for slow.
func (n *Node) nameSlowVoters(now time.Time, validators []api.PeerStatus) {
	field := []rank.Standing{{Name: n.options.Name, Speed: n.meter.Speed()}}
	for _, p := range n.peers.Voters(now) {
		field = append(field, rank.Of(p.Name, p.Pulse))
	}
	ranking := rank.New(n.peers.Roster(), field)
	for _, s := range field {
		// One that rests may have had another fault.
		s.Resting = s.Resting && s.RegionSlow
		if i := slices.IndexFunc(validators, func(v api.PeerStatus) bool { return v.Name == s.Name }); i >= 0 && ranking.Slow(s) {
			validators[i].Slow = s.Cause()
		}
	}
}
