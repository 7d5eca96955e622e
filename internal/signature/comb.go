package signature

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/cloudflare/circl/math/fp25519"
)

// comb is the shape of a table of one point's multiples.
//
// An odd number is written in binary digits that are each 1 or -1, and these are cut into blocks.
// In each block, a comb whose teeth are so many digits apart moves from the highest column to the lowest.
// The table has each block's sum for all signs of the teeth, with the last tooth positive.
// So a product takes an addition for each column of each block, and a doubling between columns.
// The table ends with the identity and the point, which mend the product of an even number.
//
// The number is never reduced by the group's order, so the product is right for a point of any order.
type comb struct{ teeth, blocks, columns int }

var (
	// smallComb takes 1.7 KB, 65 additions and 31 doublings.
	smallComb = comb{teeth: 4, blocks: 2, columns: 32}
	// busyComb takes 390 KB and 33 additions.
	busyComb = comb{teeth: 8, blocks: 32, columns: 1}
	// baseComb takes 2.3 MB and 24 additions.
	baseComb = comb{teeth: 11, blocks: 23, columns: 1}
)

const (
	smallEntries = 2<<(4-1) + 2
	mostTeeth    = 11
	mostSteps    = 2*32 + 1
	// ahead is by how many additions an entry is fetched before its use.
	ahead = 2
)

func (c comb) sums() int    { return 1 << (c.teeth - 1) }
func (c comb) entries() int { return c.blocks*c.sums() + 2 }
func (c comb) steps() int   { return c.blocks*c.columns + 1 }

// entry is one lane's addend, scaled so that its twiceZ is 1. Its numbers are as a field gets them.
type entry struct{ sum, difference, twiceDT number }

// tables has the first entry of each lane's table.
type tables [lanes]*entry

// choices has twice the place of an entry for each lane, plus 1 if it is to be negated.
type choices [lanes]uint16

// builder is the memory for filling tables.
type builder struct {
	// steps turns a tooth from negative to positive, or back.
	steps      [mostTeeth - 1][2]addends
	negatives  [mostTeeth - 1]addends
	tooth, sum points
}

// unscaled is an entry of each lane's table that waits for an inversion.
type unscaled struct {
	addends
	before elements // the product of the twiceZ of those before it
	place  int
	_      [56]byte // so that the next starts on a cache line
}

// fill gives each key's table the multiples of the key's negative. It makes one inversion each time that the room is full.
func (b *builder) fill(c comb, keys []*[32]byte, into [][]entry, room []unscaled) (onCurve [lanes]bool) {
	tooth, sum, waiting := &b.tooth, &b.sum, 0
	keep := func(place int, p *points) {
		if waiting == len(room) {
			p.store(into, room)
			waiting = 0
		}
		room[waiting].set(p)
		room[waiting].place = place
		waiting++
	}
	onCurve = tooth.setNegated(keys)
	sum.setIdentity(tooth.field)
	keep(c.entries()-2, sum)
	keep(c.entries()-1, tooth)
	for block := range c.blocks {
		if block > 0 {
			tooth.doubleTimes(c.columns)
		}
		for i := range c.teeth - 1 {
			b.negatives[i].setNegative(tooth)
			tooth.doubleTimes(1)
			b.steps[i][0].set(tooth)
			b.steps[i][1].setNegative(tooth)
			tooth.doubleTimes(c.columns - 1)
		}
		sum.x, sum.y, sum.z, sum.t = tooth.x, tooth.y, tooth.z, tooth.t
		for i := range c.teeth - 1 {
			sum.add(&b.negatives[i])
		}
		keep(block*c.sums(), sum)
		for i := 1; i < c.sums(); i++ { // in the order of a Gray code, which turns one tooth at a time
			turned, signs := bits.TrailingZeros(uint(i)), i^i>>1
			sum.add(&b.steps[turned][1-signs>>turned&1])
			keep(block*c.sums()+signs, sum)
		}
	}
	sum.store(into, room[:waiting])
	return onCurve
}

// store divides entries by their twiceZ, as invertAll would, but in all the lanes at once. It uses them up.
func (f field) store(into [][]entry, all []unscaled) {
	inverse := &all[0].before // of the product of those not yet done
	*inverse = all[0].twiceZ
	for i := 1; i < len(all); i++ {
		all[i].before = *inverse
		f.multiply(inverse, inverse, &all[i].twiceZ)
	}
	f.invert(inverse)
	for i := len(all) - 1; i >= 0; i-- {
		u := &all[i]
		if i > 0 {
			f.multiply(&u.before, &u.before, inverse)
			f.multiply(inverse, inverse, &u.twiceZ)
		}
		f.multiply(&u.sum, &u.sum, &u.before)
		f.multiply(&u.difference, &u.difference, &u.before)
		f.multiply(&u.twiceDT, &u.twiceDT, &u.before)
		for lane := range f.used {
			e := &into[lane][u.place]
			f.get(&e.sum, &u.sum, lane)
			f.get(&e.difference, &u.difference, lane)
			f.get(&e.twiceDT, &u.twiceDT, lane)
		}
	}
}

// newTable needs a key that is on the curve.
func newTable(c comb, key *[32]byte) []entry {
	const room = 128
	table := make([]entry, c.entries())
	new(builder).fill(c, []*[32]byte{key}, [][]entry{table}, make([]unscaled, room))
	return table
}

// signs has a bit for each digit of an odd number, which is set for 1 and clear for -1.
type signs [5]uint64

func (s *signs) from(at uint) uint64 { return s[at/64]>>(at%64) | s[at/64+1]<<1<<(63-at%64) }

// spread has each bit of its index in a byte of its own.
var spread = func() (all [256]uint64) {
	for i := range all {
		for bit := range 8 {
			all[i] |= uint64(i>>bit&1) << (8 * bit)
		}
	}
	return all
}()

// choose sets one lane of the steps that multiply by a number below 2^253, lowest byte first.
func (c comb) choose(steps *[mostSteps]choices, lane int, n *[32]byte) {
	word, last := binary.LittleEndian.Uint64, uint(c.teeth*c.blocks*c.columns-1)
	n0, n1, n2, n3 := word(n[:]), word(n[8:]), word(n[16:]), word(n[24:])
	s := signs{n0>>1 | n1<<63, n1>>1 | n2<<63, n2>>1 | n3<<63, n3 >> 1}
	s[last/64] |= 1 << (last % 64)
	sums := uint64(c.sums())
	choice := func(block int, teeth uint64) uint16 {
		var negative uint64
		if teeth&sums == 0 {
			negative = 1
		}
		return uint16((uint64(block)*sums+(teeth^-negative)&(sums-1))<<1 | negative)
	}
	lane &= lanes - 1
	for block := range c.blocks {
		first := block * c.teeth * c.columns
		if c.columns == 1 {
			steps[block][lane] = choice(block, s.from(uint(first)))
			continue
		}
		for column := 0; column < c.columns; column += 8 { // this needs whole bytes of columns, and at most eight teeth
			var eight uint64
			for tooth := range c.teeth {
				eight |= spread[byte(s.from(uint(first+tooth*c.columns+column)))] << (tooth & 7)
			}
			for i := range 8 {
				steps[(c.columns-1-column-i)*c.blocks+block][lane] = choice(block, eight)
				eight >>= 8
			}
		}
	}
	// The digits of an even number stand for one more, so the point is taken off again.
	even := ^n0 & 1
	steps[c.steps()-1][lane] = uint16((uint64(c.entries()-2)+even)<<1 | even)
}

// addProducts adds to each lane the product that its steps choose. A comb of several columns must begin from the identity.
func (p *points) addProducts(c comb, from *tables, steps *[mostSteps]choices, q *addends) {
	last, block := c.steps()-1, 0
	for i := range c.steps() {
		if i+ahead <= last {
			prefetch(from, &steps[i+ahead])
		}
		p.gather(q, c, from, &steps[i])
		p.addScaled(q)
		if block++; block == c.blocks && i+1 < last {
			p.double()
			block = 0
		}
		p.setT()
	}
}

func (f field) gather(q *addends, c comb, from *tables, chosen *choices) {
	switch f.width {
	case ifma:
		gatherIFMA(from, chosen, q)
	case avx2:
		gatherAVX2(from, chosen, q, f.used)
	case plain:
		f.gatherEach(q, c, from, chosen)
	}
}

func (f field) gatherEach(q *addends, c comb, from *tables, chosen *choices) {
	for lane, choice := range chosen[:f.used] {
		e := &unsafe.Slice(from[lane], c.entries())[choice>>1]
		// A branch on the sign would be mispredicted half the time.
		var negated number
		fp25519.Neg(&negated, &e.twiceDT)
		parts, negative := [4]*number{&e.sum, &e.difference, &e.twiceDT, &negated}, choice&1
		q.sum.each[lane], q.difference.each[lane], q.twiceDT.each[lane] = *parts[negative], *parts[1-negative], *parts[2+negative]
	}
}
