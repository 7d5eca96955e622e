package refindex

import "encoding/binary"

// sketch is a Bloom filter of one bucket, in one cache line. It spares a new reference all but about one read in
// thirty, for a byte of memory a row. Its lowest bit says that it has been made.
type sketch [8]uint64

// bitsOf derives three from the part of a hash that an entry keeps.
func bitsOf(hash uint32) [3]uint64 {
	mixed := uint64(hash>>chunkBits) * 0x9e3779b97f4a7c15
	return [3]uint64{mixed >> 55, mixed >> 46 & 511, mixed >> 37 & 511}
}

func (s *sketch) has(bit uint64) bool { return s[bit/64]>>(bit%64)&1 != 0 }

func (s *sketch) lacks(hash uint32) bool {
	bits := bitsOf(hash)
	return s.has(0) && (!s.has(bits[0]) || !s.has(bits[1]) || !s.has(bits[2]))
}

// note makes the sketch of an intact bucket, unless that has overflowed.
func (x *Index) note(number uint64, bucket []byte) {
	if x.sketches == nil {
		x.sketches = make([]sketch, x.buckets)
	}
	s, count := &x.sketches[number], binary.LittleEndian.Uint32(bucket)
	if s.has(0) || count > bucketEntries {
		return
	}
	s[0] = 1
	for i := range count {
		for _, bit := range bitsOf(binary.LittleEndian.Uint32(bucket[4+4*i:])) {
			s[bit/64] |= 1 << (bit % 64)
		}
	}
}
