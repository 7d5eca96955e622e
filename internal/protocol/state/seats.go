package state

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

// After a recovery, writes resume once a majority of the members vote. But a majority of those voters
// may be a minority of the members. So the change that lets writes resume also gives each absent member
// an empty seat among Raft's voters, as if it had lost its disk. The change that promotes it takes that away.

// seatChanges returns what one step of a member's life does to the empty seats.
func seatChanges(c *wire.Cluster, step *wire.MemberChange) (changes []*raftpb.ConfChangeSingle) {
	after, held := proto.CloneOf(c.Roster), c.EmptySeats()
	changeRoster(after, step)
	begins := c.Regrowing && regrown(after) && after.Majority() <= listed(after)/2
	var wanted []uint64
	for _, m := range after.Members {
		if seat := wire.SeatOf(m.Name); m.Voter == 0 && !m.Replica && (begins || slices.Contains(held, seat)) {
			wanted = append(wanted, seat)
		}
	}
	for _, seat := range wanted {
		if !slices.Contains(held, seat) {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(seat)})
		}
	}
	for _, seat := range held {
		if !slices.Contains(wanted, seat) {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(seat)})
		}
	}
	return changes
}

// HasSpareSeat reports that an empty seat is held for nobody, as after its member was made a replica.
// Any change of the members takes it away.
func HasSpareSeat(c *wire.Cluster) bool {
	return slices.ContainsFunc(c.EmptySeats(), func(seat uint64) bool {
		return !slices.ContainsFunc(c.Roster.Members, func(m *wire.Member) bool { return m.Voter == 0 && !m.Replica && wire.SeatOf(m.Name) == seat })
	})
}
