package signature

import "math/bits"

// These do the work of field_amd64.s one lane at a time, and keep the same bounds.

func addEach(out, a, b *elements) {
	for l := range lanes {
		out.setCarried(l, a[0][l]+b[0][l], a[1][l]+b[1][l], a[2][l]+b[2][l], a[3][l]+b[3][l], a[4][l]+b[4][l])
	}
}

func subtractEach(out, a, b *elements) {
	const first, other = 2 * (limbMask - 18), 2 * limbMask // the limbs of twice the prime
	for l := range lanes {
		out.setCarried(l, first+a[0][l]-b[0][l], other+a[1][l]-b[1][l], other+a[2][l]-b[2][l], other+a[3][l]-b[3][l], other+a[4][l]-b[4][l])
	}
}

func squareEach(out, a *elements) { multiplyEach(out, a, a) }

func multiplyEach(out, a, b *elements) {
	for l := range lanes {
		a0, a1, a2, a3, a4 := a[0][l], a[1][l], a[2][l], a[3][l], a[4][l]
		b0, b1, b2, b3, b4 := b[0][l], b[1][l], b[2][l], b[3][l], b[4][l]
		f1, f2, f3, f4 := 19*b1, 19*b2, 19*b3, 19*b4 // for the products past 2^255, which is 19
		n0, c0 := column{}.plus(a0, b0).plus(a1, f4).plus(a2, f3).plus(a3, f2).plus(a4, f1).split()
		n1, c1 := column{}.plus(a0, b1).plus(a1, b0).plus(a2, f4).plus(a3, f3).plus(a4, f2).split()
		n2, c2 := column{}.plus(a0, b2).plus(a1, b1).plus(a2, b0).plus(a3, f4).plus(a4, f3).split()
		n3, c3 := column{}.plus(a0, b3).plus(a1, b2).plus(a2, b1).plus(a3, b0).plus(a4, f4).split()
		n4, c4 := column{}.plus(a0, b4).plus(a1, b3).plus(a2, b2).plus(a3, b1).plus(a4, b0).split()
		out.setCarried(l, n0+19*c4, n1+c0, n2+c1, n3+c2, n4+c3)
	}
}

// column is a sum of products of limbs.
type column struct{ high, low uint64 }

func (c column) plus(x, y uint64) column {
	high, low := bits.Mul64(x, y)
	low, carry := bits.Add64(low, c.low, 0)
	high, _ = bits.Add64(high, c.high, carry)
	return column{high, low}
}

func (c column) split() (limb, carry uint64) {
	return c.low & limbMask, c.high<<(64-limbBits) | c.low>>limbBits
}

func (e *elements) setCarried(lane int, n0, n1, n2, n3, n4 uint64) {
	e[0][lane], e[1][lane] = n0&limbMask+19*(n4>>limbBits), n1&limbMask+n0>>limbBits
	e[2][lane], e[3][lane], e[4][lane] = n2&limbMask+n1>>limbBits, n3&limbMask+n2>>limbBits, n4&limbMask+n3>>limbBits
}

func gatherEach(out *elements, from *[lanes]*limbs) {
	for lane, n := range from {
		out.set(lane, n)
	}
}
