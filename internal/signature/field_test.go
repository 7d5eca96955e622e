package signature

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

const mostInLimb = 1<<limbBits + 1<<15 - 1

// setExtreme gives each lane limbs or words that are mostly at their bounds. A negated entry has wide limbs.
func (f field) setExtreme(e *elements, random *rand.Rand, wide bool) {
	limbs := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 1, limbMask, limbMask, limbMask + 1, mostInLimb, random.Uint64N(mostInLimb)}
	words := []uint64{0, 0, 1, 19, 37, 38, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 38, math.MaxUint64 - 37, math.MaxUint64 - 18, random.Uint64()}
	most := uint64(mostInLimb)
	if wide {
		most = 2 * limbMask
	}
	for lane := range lanes {
		pick := func(among []uint64, most uint64) uint64 {
			if random.IntN(lanes) <= lane {
				return most
			}
			return among[random.IntN(len(among))]
		}
		for i := range e.vector {
			e.vector[i][lane] = pick(limbs, most)
		}
		for i := range 4 {
			binary.LittleEndian.PutUint64(e.each[lane][8*i:], pick(words, math.MaxUint64))
		}
	}
}

func (f field) value(e *elements, lane int) *big.Int {
	sum := new(big.Int)
	if f.width == plain {
		bytes := e.each[lane]
		slices.Reverse(bytes[:])
		return sum.SetBytes(bytes[:])
	}
	for _, limb := range slices.Backward(e.vector[:]) {
		sum.Lsh(sum, limbBits).Add(sum, new(big.Int).SetUint64(limb[lane]))
	}
	return sum
}

// Signatures almost never bring a limb to its bounds, where a lost carry would show.
func TestArithmeticHoldsAtTheLimbsBounds(t *testing.T) { eachWay(t, testBounds) }

func testBounds(t *testing.T) {
	f, random := fieldFor(lanes), rand.New(rand.NewPCG(*seed, 3))
	for range *cases / 5 {
		for _, op := range []struct {
			name string
			ours func(out, a, b *elements)
			big  func(z, x, y *big.Int) *big.Int
		}{
			{"+", f.add, (*big.Int).Add}, {"-", f.subtract, (*big.Int).Sub}, {"*", f.multiply, (*big.Int).Mul},
			{"squared, not", func(out, a, _ *elements) { f.square(out, a) }, func(z, x, _ *big.Int) *big.Int { return z.Mul(x, x) }},
			{"alone, not", func(out, a, _ *elements) { *out = *a }, func(z, x, _ *big.Int) *big.Int { return z.Set(x) }},
		} {
			var a, b, out elements
			f.setExtreme(&a, random, false)
			f.setExtreme(&b, random, op.name == "*")
			op.ours(&out, &a, &b)
			for lane := range lanes {
				want := op.big(new(big.Int), f.value(&a, lane), f.value(&b, lane))
				tooWide := slices.ContainsFunc(out.vector[:], func(limb [lanes]uint64) bool { return limb[lane] > mostInLimb })
				if f.reduced(&out, lane) != number(littleEndian(want.Mod(want, prime))) || tooWide {
					t.Fatalf("%x %s %x gives %x", f.value(&a, lane), op.name, f.value(&b, lane), f.value(&out, lane))
				}
			}
		}
	}
}
