package wire

import (
	"hash/fnv"
	"slices"
)

// SeatOf is the Raft ID that holds the vote of a member who has not rejoined since a recovery.
// It is even, so no validator ever runs under it.
func SeatOf(name string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name)) // it never fails
	return h.Sum64()>>3<<2 | 2
}

// EmptySeats lists the IDs that count among Raft's voters, and belong to no member.
func (c *Cluster) EmptySeats() (ids []uint64) {
	for _, id := range c.GetConf().GetVoters() {
		if !slices.ContainsFunc(c.Roster.Members, func(m *Member) bool { return m.Voter == id }) {
			ids = append(ids, id)
		}
	}
	return ids
}
