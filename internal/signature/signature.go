// Package signature checks Ed25519 signatures eight at a time, one in each lane of the
// processor's vector registers.
//
// This is not batch verification, whose one combined equation accepts some signatures
// that crypto/ed25519 refuses. Each lane works out that package's own equation, and so
// gives its verdict on every input. On a processor without AVX-512 IFMA, that package
// does the work. Nothing here is secret, so nothing needs to take constant time.
package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// Claim is a signature to check.
type Claim struct {
	Key *[ed25519.PublicKeySize]byte
	// The message is Head and then Body, so that a payload need not be copied.
	Head, Body []byte
	Signature  []byte
	// Genuine is the verdict.
	Genuine bool
}

// Together is how many claims cost about as much to check as one.
func Together() int {
	if hasVectors {
		return lanes
	}
	return 1
}

// Check gives each claim its verdict.
func Check(claims []*Claim) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for group := range slices.Chunk(claims, Together()) {
		if len(group) > 1 {
			w.check(group)
			continue
		}
		c := group[0]
		w.text = append(append(w.text[:0], c.Head...), c.Body...)
		c.Genuine = ed25519.Verify(c.Key[:], w.text, c.Signature)
	}
}

// workspace is the memory of one call.
type workspace struct {
	*vectors
	text []byte
}

// vectors has no pointers, so the allocator puts no header before it, and it starts on a cache line.
type vectors struct {
	sum       points
	addend    addends
	multiples [17]addends // of the negated keys
	// k and s are the two scalars, in signed digits of four and of eight bits.
	k [lanes][64]int16
	s [lanes][32]int16
}

var workspaces = sync.Pool{New: func() any { return &workspace{vectors: new(vectors)} }}

// check finds, for up to eight claims, whether R is the encoding of sB - kA.
func (w *workspace) check(claims []*Claim) {
	var keys [lanes]*[32]byte
	for lane := range lanes {
		keys[lane] = claims[lane%len(claims)].Key // the spare lanes' results are not used
	}
	onCurve := w.sum.setNegated(&keys)
	for lane, c := range claims {
		c.Genuine = onCurve[lane] && w.setScalars(lane, c)
	}
	setMultiples(w.multiples[:], &w.sum)
	w.combine()

	p := &w.sum
	invert(&p.t, &p.z)
	multiply(&p.x, &p.x, &p.t)
	multiply(&p.y, &p.y, &p.t)
	for lane, c := range claims {
		c.Genuine = c.Genuine && p.y.reduced(lane) == limbsOf(c.Signature) && p.x.reduced(lane)[0]&1 == uint64(c.Signature[31]>>7)
	}
}

// setScalars reports whether the signature has the right length, and an s below the group's order.
func (w *workspace) setScalars(lane int, c *Claim) bool {
	var scalar edwards25519.Scalar
	if len(c.Signature) != ed25519.SignatureSize {
		return false
	}
	if _, err := scalar.SetCanonicalBytes(c.Signature[32:]); err != nil {
		return false
	}
	setDigits(w.s[lane][:], 8, c.Signature[32:])

	w.text = append(append(append(append(w.text[:0], c.Signature[:32]...), c.Key[:]...), c.Head...), c.Body...)
	digest := sha512.Sum512(w.text)
	_, err := scalar.SetUniformBytes(digest[:])
	setDigits(w.k[lane][:], 4, scalar.Bytes())
	return err == nil
}

// setDigits writes a number below 2^253 in digits of so many bits, each within half the base of zero.
func setDigits(digits []int16, bits int, number []byte) {
	var carry int16
	for i := range digits {
		digit := int16(number[i*bits/8]>>(i*bits%8))&(1<<bits-1) + carry
		carry = (digit + 1<<(bits-1)) >> bits
		digits[i] = digit - carry<<bits
	}
}

// combine sets sum to sB - kA, from the highest digits down.
func (v *vectors) combine() {
	p, q, base := &v.sum, &v.addend, baseMultiples()
	p.setIdentity()
	for i := len(v.k[0]) - 1; ; i-- {
		for lane := range lanes {
			m := &v.multiples[len(v.multiples)/2+int(v.k[lane][i])]
			q.sum.copyLane(lane, &m.sum)
			q.difference.copyLane(lane, &m.difference)
			q.twiceZ.copyLane(lane, &m.twiceZ)
			q.twiceDT.copyLane(lane, &m.twiceDT)
		}
		p.add(q)
		if i%2 == 0 {
			for lane := range lanes {
				m := &base[len(base)/2+int(v.s[lane][i/2])]
				q.sum.set(lane, &m[0])
				q.difference.set(lane, &m[1])
				q.twiceZ.set(lane, &m[2])
				q.twiceDT.set(lane, &m[3])
			}
			p.setT()
			p.add(q)
		}
		if i == 0 {
			return
		}
		for range 4 {
			p.double()
		}
		p.setT()
	}
}
