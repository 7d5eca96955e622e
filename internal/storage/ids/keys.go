package ids

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// hashBits is how much of a key's hash is kept. In a run of 2^20 keys, one
	// lookup in 2^18 reads the log for nothing.
	hashBits = 38
	// stretchWrites is how finely a coarse run records positions.
	stretchWrites = 1024
)

// sipKey is a key for SipHash-2-4.
type sipKey [2]uint64

func (k sipKey) sum(data []byte) uint64 { return siphash.Hash(k[0], k[1], data) }

// secret holds a separate key for each use of Options.Key.
type secret struct {
	hashing, digesting, voiding, messages sipKey
	// owner is stored in runs, to tell those of another log.
	owner uint64
}

func newSecret(key [32]byte) secret {
	derive := func(use string) sipKey {
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte("weir ids " + use))
		sum := mac.Sum(nil)
		return sipKey{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}
	}
	return secret{derive("hash"), derive("digest"), derive("void"), derive("message"), derive("owner")[0]}
}

// sortKey orders the entries of a run. In a sealed run it is the gateway and
// the two halves of the ID. In a derived run it is only a hash, in high.
type sortKey struct {
	high, low uint64
	gateway   uint32
}

func sortKeyOf(key record.Key) sortKey {
	return sortKey{binary.BigEndian.Uint64(key.ID[:]), binary.BigEndian.Uint64(key.ID[8:]), key.Gateway}
}

func (k sortKey) compare(other sortKey) int {
	switch {
	case k.gateway != other.gateway:
		return cmp.Compare(k.gateway, other.gateway)
	case k.high != other.high:
		return cmp.Compare(k.high, other.high)
	}
	return cmp.Compare(k.low, other.low)
}

const sortKeyBytes = 4 + 8 + 8

func (k sortKey) bytes() (b [sortKeyBytes]byte) {
	k.put(&b)
	return b
}

func (k sortKey) put(b *[sortKeyBytes]byte) {
	// A hash loads these same words, and one that straddled two stores would stall it.
	binary.BigEndian.PutUint64(b[:], uint64(k.gateway)<<32|k.high>>32)
	binary.BigEndian.PutUint64(b[8:], k.high<<32|k.low>>32)
	binary.BigEndian.PutUint32(b[16:], uint32(k.low))
}

func sortKeyFrom(b []byte) sortKey {
	return sortKey{binary.BigEndian.Uint64(b[4:]), binary.BigEndian.Uint64(b[12:]), binary.BigEndian.Uint32(b)}
}

// entry is what a run holds for one write.
type entry struct {
	sortKey
	// place is the position, or in a coarse run the stretch.
	place uint64
	// digest is of the payload, in sealed runs only.
	digest uint64
	limit  limit // only at limitPlace
}

func (e entry) compare(other entry) int {
	if order := e.sortKey.compare(other.sortKey); order != 0 {
		return order
	}
	return cmp.Compare(e.place, other.place)
}

// probe is a key in the forms that lookups need.
type probe struct {
	sortKey
	hash uint64
	cell cell
	// inOrder is set once the key has been added, if it raised its gateway's top.
	inOrder bool
}

func (s *secret) probeFor(key record.Key) (p probe) {
	s.setProbe(&p, &key)
	return p
}

func (s *secret) setProbe(p *probe, key *record.Key) {
	p.high, p.low, p.gateway = binary.BigEndian.Uint64(key.ID[:]), binary.BigEndian.Uint64(key.ID[8:]), key.Gateway
	p.hash, p.cell = s.hash(p.sortKey), cellOf(p.sortKey)
}

// A key sketch is what summaries need of a key: its cell, its gateway if that has watermarks, and whether it was in order.
type keySketch uint64

const sketchGatewayShift, sketchInOrder = 41, 1 << 63

func (p *probe) keySketch() keySketch {
	m := keySketch(p.cell) | keySketch(min(p.gateway, watermarkedGateways))<<sketchGatewayShift
	if p.inOrder {
		m |= sketchInOrder
	}
	return m
}

func (m keySketch) cell() cell      { return cell(m) & (2*untimed - 1) }
func (m keySketch) gateway() uint32 { return uint32(m &^ sketchInOrder >> sketchGatewayShift) }

// keyIn is what a run would sort the key by.
func (p probe) keyIn(r *run) sortKey {
	if r.kind.primary() {
		return p.sortKey
	}
	return sortKey{high: p.hash}
}

func (s *secret) hashOf(e *entry, in kind) uint64 {
	if in.primary() {
		return s.hash(e.sortKey)
	}
	return e.high
}

func (s *secret) hash(k sortKey) uint64 {
	var b [sortKeyBytes]byte
	k.put(&b)
	return s.hashing.sum(b[:]) >> (64 - hashBits)
}

// digest differs by key too, so that a run does not show which payloads are equal.
// A void's is made under another secret, so that it is no payload's.
func (s *secret) digest(k sortKey, r *record.Record) uint64 {
	key := s.digesting
	if r.Void {
		key = s.voiding
	}
	return sipKey{key[0] ^ k.high, key[1] ^ k.low}.sum(r.Payload) + uint64(r.Legs)
}

func (s *secret) isVoid(k sortKey, digest uint64) bool {
	return digest == s.digest(k, &record.Record{Void: true})
}
