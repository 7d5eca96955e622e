package spread

import (
	"hash/crc32"
	"slices"
	"time"
)

const (
	// headBytes covers all that the leader fills in when a body becomes an entry.
	headBytes = 32
	// Some bodies never become entries, and some come after their entries have.
	shelfBytes, shelfBodies, shelfLife = 32 << 20, 2048, time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksumOf(data []byte) uint32 { return crc32.Checksum(data[headBytes:], castagnoli) }

// body is the data of a packed Forward.
type body struct {
	origin string
	id     uint64
	data   []byte
	at     time.Time
	// Only the leader knows these.
	checksum uint32
	sentTo   []string
}

// shelf holds the bodies that have no place in the log yet, the oldest first.
type shelf struct {
	bodies []*body
	bytes  int
}

func (s *shelf) put(now time.Time, b *body) {
	if len(b.data) >= headBytes {
		b.at, s.bodies, s.bytes = now, append(s.bodies, b), s.bytes+len(b.data)
		s.expire(now)
	}
}

// take removes a body that fits, and returns it or nil.
func (s *shelf) take(fits func(*body) bool) *body {
	for i, b := range slices.Backward(s.bodies) {
		if fits(b) {
			s.bodies, s.bytes = slices.Delete(s.bodies, i, i+1), s.bytes-len(b.data)
			return b
		}
	}
	return nil
}

func (s *shelf) expire(now time.Time) {
	for len(s.bodies) > 0 && (s.bytes > shelfBytes || len(s.bodies) > shelfBodies || now.Sub(s.bodies[0].at) > shelfLife) {
		s.bodies[0], s.bodies, s.bytes = nil, s.bodies[1:], s.bytes-len(s.bodies[0].data)
	}
}
