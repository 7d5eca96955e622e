package signature

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
)

// A key's table takes 220 KB, and the base point's 655 KB.
const keyBits, baseBits = 6, 8

// multiple is one lane's addend, scaled so that its twiceZ is 1. The negated twiceDT is for its negative.
type multiple struct{ sum, difference, twiceDT, negatedDT limbs }

var (
	oneHalf    = limbs{limbMask - 8, limbMask, limbMask, limbMask, limbMask >> 1} // 2^254 - 9
	noMultiple = multiple{sum: oneHalf, difference: oneHalf}
)

// table has each positive digit's multiple of a point, for each place of a scalar.
// A product is then one addition for each place, with no doublings.
type table struct {
	bits      int // in a digit
	multiples []multiple
}

func places(bits int) int { return (254 + bits) / bits }

var baseTable = sync.OnceValue(func() *table {
	negated := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint())
	return newNegatedTable((*[32]byte)(negated.Bytes()), baseBits)
})

// newNegatedTable needs a key that is on the curve. Each lane works out one place.
func newNegatedTable(key *[32]byte, bits int) *table {
	half := 1 << (bits - 1)
	t := &table{bits, make([]multiple, places(bits)*half)}
	var unit, units points
	unit.setNegated(&[lanes]*[32]byte{key, key, key, key, key, key, key, key})
	wide, scales := make([]addends, 2*half+1), make([]elements, 2*half)
	for first := 0; first < places(bits); first += lanes {
		for lane := range lanes {
			units.copyLane(lane, &unit)
			unit.doubleTimes(bits)
		}
		setMultiples(wide, &units)
		positive := wide[half+1:]
		for i := range positive {
			scales[i] = positive[i].twiceZ
		}
		invertAll(scales[:half], scales[half:])
		for i := range positive {
			a := &positive[i]
			var negatedDT elements
			multiply(&a.sum, &a.sum, &scales[i])
			multiply(&a.difference, &a.difference, &scales[i])
			multiply(&a.twiceDT, &a.twiceDT, &scales[i])
			subtract(&negatedDT, &zero, &a.twiceDT)
			for lane := range min(lanes, places(bits)-first) {
				t.multiples[(first+lane)*half+i] = multiple{a.sum.reduced(lane), a.difference.reduced(lane), a.twiceDT.reduced(lane), negatedDT.reduced(lane)}
			}
		}
	}
	return t
}

// choices names a multiple for each lane.
type choices struct{ sum, difference, twiceDT [lanes]*limbs }

func (c *choices) choose(lane int, t *table, place int, digit int16) {
	m, sign := &noMultiple, digit>>15
	if digit != 0 {
		m = &t.multiples[place<<(t.bits-1)+int(digit^sign-sign)-1]
	}
	// A branch on the sign would be mispredicted half the time.
	parts := [4]*limbs{&m.sum, &m.difference, &m.twiceDT, &m.negatedDT}
	c.sum[lane], c.difference[lane], c.twiceDT[lane] = parts[sign&1], parts[^sign&1], parts[2+sign&1]
}

// addTo needs p's t, and leaves it unset. It uses q up.
func (c *choices) addTo(p *points, q *addends) {
	gather(&q.sum, &c.sum)
	gather(&q.difference, &c.difference)
	gather(&q.twiceDT, &c.twiceDT)
	p.addScaled(q)
}

// setDigits writes a number below 2^253 in digits of so many bits, each within half the base of zero.
func setDigits(digits *[64]int16, bits int, number []byte) {
	var padded [34]byte
	copy(padded[:], number)
	var carry int16
	for i := range places(bits) {
		digit := int16(binary.LittleEndian.Uint16(padded[i*bits/8:])>>(i*bits%8))&(1<<bits-1) + carry
		carry = (digit + 1<<(bits-1)) >> bits
		digits[i] = digit - carry<<bits
	}
}
