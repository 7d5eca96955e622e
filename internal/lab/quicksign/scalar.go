package quicksign

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"

	"github.com/weirlog/weir/internal/signature/digests"
)

// Package edwards25519 would take eight multiplications to bring a digest into its own
// form, multiply it and bring it back. With the key prepared, two are enough.

// scalar is a number below the group's order, lowest word first.
type scalar [4]uint64

var order = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// orderInverse times the order is -1, modulo 2^64.
const orderInverse = 0xd2b51da312547e1b

func scalarOf(s *edwards25519.Scalar) (words scalar) {
	bytes := s.Bytes()
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(bytes[8*i:])
	}
	return words
}

func (s scalar) put(bytes []byte) {
	for i, word := range s {
		binary.LittleEndian.PutUint64(bytes[8*i:], word)
	}
}

// factor is a scalar times 2^256, and times 2^512, for the two halves of a digest.
type factor [2]scalar

func newFactor(s *edwards25519.Scalar) (f factor) {
	shift, _ := new(edwards25519.Scalar).SetUniformBytes([]byte{32: 1, 63: 0}) // it fails only for another length
	for i := range f {
		s = new(edwards25519.Scalar).Multiply(s, shift)
		f[i] = scalarOf(s)
	}
	return f
}

// addProduct adds to a number of five words. In an array or a struct, they would not stay in registers.
func addProduct(a, b, c, d, e uint64, s *scalar, word uint64) (_, _, _, _, _ uint64) {
	h0, l0 := bits.Mul64(s[0], word)
	h1, l1 := bits.Mul64(s[1], word)
	h2, l2 := bits.Mul64(s[2], word)
	h3, l3 := bits.Mul64(s[3], word)
	var carry uint64
	a, carry = bits.Add64(a, l0, 0)
	b, carry = bits.Add64(b, l1, carry)
	c, carry = bits.Add64(c, l2, carry)
	d, carry = bits.Add64(d, l3, carry)
	e += carry
	b, carry = bits.Add64(b, h0, 0)
	c, carry = bits.Add64(c, h1, carry)
	d, carry = bits.Add64(d, h2, carry)
	e += h3 + carry
	return a, b, c, d, e
}

// multiplyAdd returns the factor's scalar times k, plus r, by Montgomery's method.
func (f *factor) multiplyAdd(k *digests.Digest, r *scalar) scalar {
	var a, b, c, d, e uint64
	for i := range len(scalar{}) {
		a, b, c, d, e = addProduct(a, b, c, d, 0, &f[0], k[i])
		a, b, c, d, e = addProduct(a, b, c, d, e, &f[1], k[4+i])
		_, a, b, c, d = addProduct(a, b, c, d, e, &order, a*orderInverse)
	}
	a, b, c, d, _ = addProduct(a, b, c, d, 0, r, 1)
	for result := (scalar{a, b, c, d}); ; { // it is under four times the order
		var less scalar
		var borrow uint64
		for i := range less {
			less[i], borrow = bits.Sub64(result[i], order[i], borrow)
		}
		if borrow != 0 {
			return result
		}
		result = less
	}
}
