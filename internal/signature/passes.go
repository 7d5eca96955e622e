package signature

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/bits"
	"sync"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/math/fp25519"

	"github.com/weirlog/weir/internal/signature/digests"
)

// A pass works out sB - kA for up to eight verifications. A group's passes share one inversion.
const groupSize = 8 * lanes

// groupOrder is the order of the base point, lowest word first.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

var baseTables = sync.OnceValue(func() (all *tables) {
	negated := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint())
	table := newTable(baseComb, (*[32]byte)(negated.Bytes()))
	all = new(tables)
	for lane := range all {
		all[lane] = &table[0]
	}
	return all
})

// numbers has no pointers, so the allocator puts no header before it, and it starts on a cache line.
type numbers struct {
	sum     points
	addend  addends
	builder builder
	room    [smallEntries]unscaled
	// x, y and z are the sums of the group.
	x, y, z, spare [groupSize]number
	ofKey, ofBase  [mostSteps]choices
}

// wellFormed reports whether a signature has the right length, and an s below the group's order.
func wellFormed(signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	var below uint64
	for i, word := range groupOrder {
		_, below = bits.Sub64(binary.LittleEndian.Uint64(signature[32+8*i:]), word, below)
	}
	return below == 1
}

// pass keeps the sums from a place in the group on. The keys' tables must all have the one shape.
func (w *workspace) pass(at int, jobs []job, shape comb) {
	var keys tables
	var messages [lanes][]byte
	base := baseTables()
	w.text = w.text[:0]
	for lane := range lanes {
		if lane >= len(jobs) {
			keys[lane] = base[0] // no smaller than any other, so what the lane last chose lies within it
			continue
		}
		j, from := &jobs[lane], len(w.text)
		if keys[lane] = &j.small.entries[0]; shape == busyComb {
			keys[lane] = &j.large[0]
		}
		baseComb.choose(&w.ofBase, lane, (*[32]byte)(j.Signature[32:]))
		w.text = append(append(append(append(w.text, j.Signature[:32]...), j.Key[:]...), j.Head...), j.Body...)
		messages[lane] = w.text[from:]
	}
	var sums [lanes]digests.Digest
	digests.Sum(&sums, messages[:len(jobs)])
	for lane := range jobs {
		shape.choose(&w.ofKey, lane, new(challenge(&sums[lane])))
	}
	for i := range ahead {
		prefetch(&keys, &w.ofKey[i])
		prefetch(base, &w.ofBase[i])
	}
	p := &w.sum
	p.setIdentity(fieldFor(len(jobs)))
	p.addProducts(shape, &keys, &w.ofKey, &w.addend)
	p.addProducts(baseComb, base, &w.ofBase, &w.addend)
	for lane := range jobs {
		p.get(&w.x[at+lane], &p.x, lane)
		p.get(&w.y[at+lane], &p.y, lane)
		p.get(&w.z[at+lane], &p.z, lane)
	}
}

// challenge is k: the digest, reduced by the group's order.
func challenge(d *digests.Digest) [32]byte {
	var wide [64]byte
	for i, word := range d {
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	k, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:]) // it fails only for another length
	return [32]byte(k.Bytes())
}

// compareSums finds, for the jobs of all the passes, whether R is the encoding of their sum.
func (n *numbers) compareSums(jobs []job) {
	invertAll(n.z[:len(jobs)], n.spare[:])
	for i, j := range jobs {
		x, y := &n.x[i], &n.y[i]
		fp25519.Mul(x, x, &n.z[i])
		fp25519.Mul(y, y, &n.z[i])
		fp25519.Modp(x)
		fp25519.Modp(y)
		y[31] |= x[0] << 7
		j.Genuine = j.small.onCurve && *y == number(j.Signature)
	}
}
