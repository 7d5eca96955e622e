package spread

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The shelves let a follower's disk stall for a moment without the leader
	// having to send it everything again. A follower's is the larger, so that it
	// still has whatever the leader can outline.
	senderShelfBytes   = 64 << 20
	receiverShelfBytes = senderShelfBytes + 16<<20
	shelfLife          = 2 * time.Second

	// parcelOverhead is about what a parcel costs in memory beyond its data.
	parcelOverhead = 512
)

// parcel is an entry that goes by way of a relay.
type parcel struct {
	entry *raftpb.Entry
	at    time.Time

	// Only the leader knows the rest. audience includes the relay.
	relay    string
	audience []string
}

func (p *parcel) bytes() int { return len(p.entry.Data) + parcelOverhead }

// shelf holds recent parcels of one term, by index.
type shelf struct {
	parcels []*parcel
	bytes   int
}

func (s *shelf) search(index uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.parcels, index, func(p *parcel, index uint64) int {
		return cmp.Compare(p.entry.GetIndex(), index)
	})
}

func (s *shelf) find(term, index uint64) *parcel {
	if at, found := s.search(index); found && s.parcels[at].entry.GetTerm() == term {
		return s.parcels[at]
	}
	return nil
}

func (s *shelf) add(p *parcel) {
	if at, found := s.search(p.entry.GetIndex()); !found {
		s.parcels, s.bytes = slices.Insert(s.parcels, at, p), s.bytes+p.bytes()
	}
}

func (s *shelf) trim(now time.Time, maxBytes int) {
	s.dropWhile(func(p *parcel) bool { return s.bytes > maxBytes || now.Sub(p.at) > shelfLife })
}

func (s *shelf) dropWhile(unwanted func(*parcel) bool) {
	for len(s.parcels) > 0 && unwanted(s.parcels[0]) {
		s.bytes -= s.parcels[0].bytes()
		s.parcels[0] = nil
		s.parcels = s.parcels[1:]
	}
}
