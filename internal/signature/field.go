package signature

import "encoding/binary"

const (
	lanes    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// elements is one number modulo 2^255 - 19 for each lane, as five limbs of 51 bits.
// Every operation leaves each limb under 2^51 + 2^15. The processor multiplies 52 bits.
type elements [5][lanes]uint64

// limbs is the number in one lane.
type limbs [5]uint64

var zero, one = splat(limbs{}), splat(limbs{1})

func splat(n limbs) (e elements) {
	for lane := range lanes {
		e.set(lane, &n)
	}
	return e
}

func (e *elements) set(lane int, n *limbs) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = n[0], n[1], n[2], n[3], n[4]
}

func (e *elements) copyLane(lane int, from *elements) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = from[0][lane], from[1][lane], from[2][lane], from[3][lane], from[4][lane]
}

// reduced returns a lane's number in its one form below the prime.
func (e *elements) reduced(lane int) (n limbs) {
	// The number is below twice the prime, and reaches the prime if 19 more reaches 2^255.
	carry := uint64(19)
	for i := range n {
		carry = (e[i][lane] + carry) >> limbBits
	}
	carry *= 19
	for i := range n {
		sum := e[i][lane] + carry
		n[i], carry = sum&limbMask, sum>>limbBits
	}
	return n
}

// limbsOf reads the low 255 bits of a little-endian number.
func limbsOf(b []byte) limbs {
	word := binary.LittleEndian.Uint64
	return limbs{word(b) & limbMask, word(b[6:]) >> 3 & limbMask, word(b[12:]) >> 6 & limbMask, word(b[19:]) >> 1 & limbMask, word(b[24:]) >> 12 & limbMask}
}

// shiftIn sets out to a^(2^squarings) * b. Only a may be out.
func shiftIn(out, a *elements, squarings int, b *elements) {
	for range squarings {
		square(out, a)
		a = out
	}
	multiply(out, out, b)
}

// rootPower sets out to x^((p-5)/8), from which come both square roots and inverses.
// That exponent is 250 ones, a zero and a one. Only x may be out.
func rootPower(out, x *elements) {
	var run, longer elements // x to the power of so many ones
	run = *x
	const allOnes = 250
	for bit, ones := 6, 1; bit >= 0; bit-- {
		shiftIn(&longer, &run, ones, &run)
		if ones *= 2; allOnes>>bit&1 == 1 {
			shiftIn(&longer, &longer, 1, x)
			ones++
		}
		run = longer
	}
	shiftIn(&run, &run, 2, x)
	*out = run
}

// invert sets out to x^(p-2). It must not be x.
func invert(out, x *elements) {
	rootPower(out, x)
	shiftIn(out, out, 2, x)
	shiftIn(out, out, 1, x)
}

// invertAll inverts numbers in place, for one inversion and three multiplications each.
// A zero among them would spoil its lane in all. It uses up as many spare ones.
func invertAll(numbers, spare []elements) {
	product := one
	for i := range numbers {
		spare[i] = product
		multiply(&product, &product, &numbers[i])
	}
	var inverse elements // of the product of those not yet done
	invert(&inverse, &product)
	for i := len(numbers) - 1; i >= 0; i-- {
		multiply(&spare[i], &spare[i], &inverse)
		multiply(&inverse, &inverse, &numbers[i])
		numbers[i] = spare[i]
	}
}
