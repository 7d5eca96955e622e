package signature

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// A pass works out sB - kA for up to eight verifications. So many passes share one inversion.
const mostPasses = 8

// multipleBits is the size of k's digits for a key that has no table.
const multipleBits = 4

// workspace is the memory of one call.
type workspace struct {
	*vectors
	text []byte
}

// vectors has no pointers, so the allocator puts no header before it, and it starts on a cache line.
type vectors struct {
	sum       points
	addend    addends
	multiples [1<<multipleBits + 1]addends // of the negated keys
	// x, y and z are the sum of each pass.
	x, y, z, spare [mostPasses]elements
	// k and s are the two scalars, in signed digits.
	k, s [lanes][64]int16
}

// sumByDoubling goes from the highest digits down.
func (w *workspace) sumByDoubling(pass int, verifications []*Verification) {
	var keys [lanes]*[32]byte
	for lane := range lanes {
		keys[lane] = verifications[lane%len(verifications)].Key // the spare lanes' results are not used
	}
	p, q, base := &w.sum, &w.addend, baseTable()
	onCurve := p.setNegated(&keys)
	clear(w.k[:]) // a lane that gets no digits may hold larger ones from a pass with tables
	for lane, c := range verifications {
		c.Genuine = onCurve[lane] && w.setScalars(lane, c, multipleBits)
	}
	setMultiples(w.multiples[:], p)
	p.setIdentity()
	var chosen choices
	for i := places(multipleBits) - 1; i >= 0; i-- {
		for lane := range lanes {
			m := &w.multiples[len(w.multiples)/2+int(w.k[lane][i])]
			q.sum.copyLane(lane, &m.sum)
			q.difference.copyLane(lane, &m.difference)
			q.twiceZ.copyLane(lane, &m.twiceZ)
			q.twiceDT.copyLane(lane, &m.twiceDT)
		}
		p.add(q)
		if place := i * multipleBits / baseBits; place*baseBits == i*multipleBits {
			for lane := range lanes {
				chosen.choose(lane, base, 0, w.s[lane][place])
			}
			p.setT()
			chosen.addTo(p, q)
		}
		if i > 0 {
			p.doubleTimes(multipleBits)
		}
	}
	w.keepSum(pass, verifications)
}

func (w *workspace) sumFromTables(pass int, verifications []*Verification, tables []*table) {
	for lane, c := range verifications {
		c.Genuine = w.setScalars(lane, c, keyBits)
	}
	base := baseTable()
	w.sum.setIdentity()
	w.addProducts(verifications, tables, &w.k)
	w.addProducts(verifications, []*table{base, base, base, base, base, base, base, base}, &w.s)
	w.keepSum(pass, verifications)
}

func (v *vectors) addProducts(verifications []*Verification, tables []*table, digits *[lanes][64]int16) {
	var chosen choices
	for lane := range lanes {
		chosen.choose(lane, nil, 0, 0)
	}
	for place := range places(tables[0].bits) {
		for lane, c := range verifications {
			if c.Genuine {
				chosen.choose(lane, tables[lane], place, digits[lane][place])
			}
		}
		chosen.addTo(&v.sum, &v.addend)
		v.sum.setT()
	}
}

// setScalars reports whether the signature has the right length, and an s below the group's order.
func (w *workspace) setScalars(lane int, c *Verification, bitsOfK int) bool {
	var scalar edwards25519.Scalar
	if len(c.Signature) != ed25519.SignatureSize {
		return false
	}
	if _, err := scalar.SetCanonicalBytes(c.Signature[32:]); err != nil {
		return false
	}
	setDigits(&w.s[lane], baseBits, c.Signature[32:])

	w.text = append(append(append(append(w.text[:0], c.Signature[:32]...), c.Key[:]...), c.Head...), c.Body...)
	digest := sha512.Sum512(w.text)
	_, err := scalar.SetUniformBytes(digest[:])
	setDigits(&w.k[lane], bitsOfK, scalar.Bytes())
	return err == nil
}

// keepSum keeps the z of a lane only if that holds a point of the curve, whose z is never zero.
func (v *vectors) keepSum(pass int, verifications []*Verification) {
	v.x[pass], v.y[pass], v.z[pass] = v.sum.x, v.sum.y, one
	for lane, c := range verifications {
		if c.Genuine {
			v.z[pass].copyLane(lane, &v.sum.z)
		}
	}
}

// compareSums finds, for the verifications of all the passes, whether R is the encoding of their sum.
func (v *vectors) compareSums(verifications []*Verification) {
	if len(verifications) == 0 {
		return
	}
	invertAll(v.z[:(len(verifications)+lanes-1)/lanes], v.spare[:])
	for i, c := range verifications {
		x, y, z, lane := &v.x[i/lanes], &v.y[i/lanes], &v.z[i/lanes], i%lanes
		if lane == 0 {
			multiply(x, x, z)
			multiply(y, y, z)
		}
		c.Genuine = c.Genuine && y.reduced(lane) == limbsOf(c.Signature) && x.reduced(lane)[0]&1 == uint64(c.Signature[31]>>7)
	}
}
