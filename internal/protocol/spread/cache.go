package spread

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The caches let a follower's disk stall for a moment without the leader
	// having to send it everything again. A follower's is the larger, so that it
	// still has whatever the leader can leave out of an append.
	senderCacheBytes   = 64 << 20
	receiverCacheBytes = senderCacheBytes + 16<<20
	cacheLife          = 2 * time.Second

	// entryOverhead is about what an entry costs in memory beyond its data.
	entryOverhead = 512
)

// relayedEntry is an entry that goes by way of a relay.
type relayedEntry struct {
	entry *raftpb.Entry
	at    time.Time

	// Only the leader knows the rest. audience includes the relay.
	relay    string
	audience []string
}

func (p *relayedEntry) bytes() int { return len(p.entry.Data) + entryOverhead }

// cache holds recent entries of one term, by index.
type cache struct {
	entries []*relayedEntry
	bytes   int
}

func (s *cache) search(index uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.entries, index, func(p *relayedEntry, index uint64) int {
		return cmp.Compare(p.entry.GetIndex(), index)
	})
}

func (s *cache) find(term, index uint64) *relayedEntry {
	if at, found := s.search(index); found && s.entries[at].entry.GetTerm() == term {
		return s.entries[at]
	}
	return nil
}

func (s *cache) add(p *relayedEntry) {
	if at, found := s.search(p.entry.GetIndex()); !found {
		s.entries, s.bytes = slices.Insert(s.entries, at, p), s.bytes+p.bytes()
	}
}

func (s *cache) trim(now time.Time, maxBytes int) {
	s.dropWhile(func(p *relayedEntry) bool { return s.bytes > maxBytes || now.Sub(p.at) > cacheLife })
}

func (s *cache) dropWhile(unwanted func(*relayedEntry) bool) {
	for len(s.entries) > 0 && unwanted(s.entries[0]) {
		s.bytes -= s.entries[0].bytes()
		s.entries[0] = nil
		s.entries = s.entries[1:]
	}
}
