// Package digests works out SHA-512 for eight messages at a time, one in each lane of the vector registers.
package digests

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/bits"
	"sync"
)

// Lanes is how many messages cost about as much to hash as two.
const Lanes = 8

// Digest is a SHA-512 hash as Ed25519 reads it: a number, lowest word first.
type Digest [8]uint64

// words holds one word of each lane.
type words [Lanes]uint64

// constants are those of FIPS 180-4: the fractions of the square and cube roots of the first primes.
type constants struct {
	initial [8]words
	rounds  [80]uint64
}

var sha512Constants = sync.OnceValue(func() *constants {
	c := new(constants)
	for i, n := 0, int64(2); i < len(c.rounds); n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		c.rounds[i] = rootFraction(n, 3)
		for lane := 0; lane < Lanes && i < len(c.initial); lane++ {
			c.initial[i][lane] = rootFraction(n, 2)
		}
		i++
	}
	return c
})

// rootFraction returns the first 64 bits after the point, for a root below 16.
func rootFraction(n, degree int64) uint64 {
	scaled, root := new(big.Int).Lsh(big.NewInt(n), uint(64*degree)), new(big.Int)
	for bit := 67; bit >= 0; bit-- {
		if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(scaled) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return binary.BigEndian.Uint64(root.FillBytes(make([]byte, 9))[1:])
}

// Sum hashes up to Lanes messages, all at once if the processor has AVX-512.
func Sum(digests *[Lanes]Digest, messages [][]byte) {
	if hasVectors && len(messages) > 1 {
		hashTogether(digests, messages)
		return
	}
	for lane, message := range messages {
		bytes := sha512.Sum512(message)
		for i := range digests[lane] {
			digests[lane][i] = binary.LittleEndian.Uint64(bytes[8*i:])
		}
	}
}

func hashTogether(digests *[Lanes]Digest, messages [][]byte) {
	// A message is followed by one set bit, by zeros, and by its length in 16 bytes.
	const blockBytes, leastPadding = sha512.BlockSize, 17
	c := sha512Constants()
	state := c.initial
	var block [blockBytes / 8]words
	for offset := 0; ; offset += blockBytes {
		var active uint8
		for lane, message := range messages {
			left := len(message) - offset
			if left+leastPadding <= 0 {
				continue
			}
			active |= 1 << lane
			if left >= blockBytes {
				spread(&block, lane, (*[blockBytes]byte)(message[offset:]))
				continue
			}
			var padded [blockBytes]byte
			if left >= 0 {
				padded[copy(padded[:], message[offset:])] = 0x80
			}
			if left+leastPadding <= blockBytes {
				binary.BigEndian.PutUint64(padded[blockBytes-8:], 8*uint64(len(message)))
			}
			spread(&block, lane, &padded)
		}
		if active == 0 {
			break
		}
		compress(&state, &block, &c.rounds, active)
	}
	for lane := range messages {
		for i := range state {
			digests[lane][i] = bits.ReverseBytes64(state[i][lane])
		}
	}
}

func spread(block *[sha512.BlockSize / 8]words, lane int, bytes *[sha512.BlockSize]byte) {
	for i := range block {
		block[i][lane] = binary.BigEndian.Uint64(bytes[8*i:])
	}
}
