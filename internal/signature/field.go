package signature

import (
	"encoding/binary"

	"github.com/cloudflare/circl/math/fp25519"
)

const (
	lanes    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// width is how many lanes the processor works on at once.
type width int

const (
	plain width = 1
	avx2  width = 4
	ifma  width = 8
)

// number is a number modulo the prime 2^255 - 19, lowest byte first. It may be above the prime.
type number = fp25519.Elt

// vector is a number for each lane, as five limbs of 51 bits.
// Every operation leaves each limb under 2^51 + 2^15. A multiplication takes 52 bits.
type vector [5][lanes]uint64

// elements is a number for each lane. A field uses only one of the two forms.
type elements struct {
	vector vector // is first, for the assembly
	each   [lanes]number
}

// field is the arithmetic for so many lanes. In each operation, out may be a or b.
type field struct {
	used  int
	width width
}

func fieldFor(used int) field {
	if used == 1 {
		return field{used, plain}
	}
	return field{used, widest}
}

var zero, one = splat(number{}), splat(number{1})

// splat takes a number below 2^255, and fills both forms.
func splat(n number) (e elements) {
	for lane := range lanes {
		field{width: ifma}.set(&e, lane, &n)
		field{width: plain}.set(&e, lane, &n)
	}
	return e
}

// set takes a number below 2^255.
func (f field) set(e *elements, lane int, n *number) {
	if f.width == plain {
		e.each[lane] = *n
		return
	}
	v, word := &e.vector, binary.LittleEndian.Uint64
	v[0][lane], v[1][lane], v[2][lane] = word(n[:])&limbMask, word(n[6:])>>3&limbMask, word(n[12:])>>6&limbMask
	v[3][lane], v[4][lane] = word(n[19:])>>1&limbMask, word(n[24:])>>12
}

// get gives a number that passes 2^255 by so little that its limbs would be within a vector's bounds.
func (f field) get(n *number, e *elements, lane int) {
	if f.width == plain {
		*n = e.each[lane]
		fp25519.Modp(n)
		return
	}
	v, put := &e.vector, binary.LittleEndian.PutUint64
	l0 := v[0][lane]
	l1 := v[1][lane] + l0>>limbBits
	l2 := v[2][lane] + l1>>limbBits
	l3 := v[3][lane] + l2>>limbBits
	l4 := v[4][lane] + l3>>limbBits // may have 52 bits, which fit
	put(n[:], l0&limbMask|l1<<51)
	put(n[8:], l1&limbMask>>13|l2<<38)
	put(n[16:], l2&limbMask>>26|l3<<25)
	put(n[24:], l3&limbMask>>39|l4<<12)
}

// reduced returns a lane's number in its one form below the prime.
func (f field) reduced(e *elements, lane int) (n number) {
	f.get(&n, e, lane)
	fp25519.Modp(&n)
	return n
}

func (f field) add(out, a, b *elements) {
	switch f.width {
	case ifma:
		addIFMA(&out.vector, &a.vector, &b.vector)
	case avx2:
		addAVX2(&out.vector, &a.vector, &b.vector, f.used)
	case plain:
		for lane := range out.each[:f.used] {
			fp25519.Add(&out.each[lane], &a.each[lane], &b.each[lane])
		}
	}
}

func (f field) subtract(out, a, b *elements) {
	switch f.width {
	case ifma:
		subtractIFMA(&out.vector, &a.vector, &b.vector)
	case avx2:
		subtractAVX2(&out.vector, &a.vector, &b.vector, f.used)
	case plain:
		for lane := range out.each[:f.used] {
			fp25519.Sub(&out.each[lane], &a.each[lane], &b.each[lane])
		}
	}
}

func (f field) multiply(out, a, b *elements) {
	switch f.width {
	case ifma:
		multiplyIFMA(&out.vector, &a.vector, &b.vector)
	case avx2:
		multiplyAVX2(&out.vector, &a.vector, &b.vector, f.used)
	case plain:
		for lane := range out.each[:f.used] {
			fp25519.Mul(&out.each[lane], &a.each[lane], &b.each[lane])
		}
	}
}

func (f field) square(out, a *elements) {
	switch f.width {
	case ifma:
		squareIFMA(&out.vector, &a.vector)
	case avx2:
		squareAVX2(&out.vector, &a.vector, f.used)
	case plain:
		for lane := range out.each[:f.used] {
			fp25519.Sqr(&out.each[lane], &a.each[lane])
		}
	}
}

// shiftIn sets out to a^(2^squarings) * b. Only a may be out.
func (f field) shiftIn(out, a *elements, squarings int, b *elements) {
	for range squarings {
		f.square(out, a)
		a = out
	}
	f.multiply(out, out, b)
}

// rootPower sets out to x^((p-5)/8). That exponent is 250 ones, a zero and a one. It must not be x.
func (f field) rootPower(out, x, spare *elements) {
	const allOnes = 250
	run := x // x to the power of so many ones
	for bit, ones := 6, 1; bit >= 0; bit-- {
		f.shiftIn(spare, run, ones, run)
		if ones *= 2; allOnes>>bit&1 == 1 {
			f.shiftIn(spare, spare, 1, x)
			ones++
		}
		*out, run = *spare, out
	}
	f.shiftIn(out, out, 2, x)
}

// invert needs no lane in use to be zero.
func (f field) invert(e *elements) {
	var numbers, spare [lanes]number
	for lane := range f.used {
		f.get(&numbers[lane], e, lane)
	}
	invertAll(numbers[:f.used], spare[:])
	for lane := range f.used {
		fp25519.Modp(&numbers[lane])
		f.set(e, lane, &numbers[lane])
	}
}

// invertAll inverts numbers in place, for one inversion and three multiplications each.
// A zero among them would spoil all. It uses up as many spare ones.
func invertAll(numbers, spare []number) {
	product := number{1}
	for i := range numbers {
		spare[i] = product
		fp25519.Mul(&product, &product, &numbers[i])
	}
	var inverse number // of the product of those not yet done
	fp25519.Inv(&inverse, &product)
	for i := len(numbers) - 1; i >= 0; i-- {
		fp25519.Mul(&spare[i], &spare[i], &inverse)
		fp25519.Mul(&inverse, &inverse, &numbers[i])
		numbers[i] = spare[i]
	}
}
