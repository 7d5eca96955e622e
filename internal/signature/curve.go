package signature

import (
	"encoding/binary"

	"github.com/cloudflare/circl/math/fp25519"
)

// The curve's constant d = -121665/121666, twice that, and a square root of -1.
var curveD, twiceD, rootOfMinusOne = func() (_, _, _ elements) {
	var above, d, twice, minusOne, root number
	binary.LittleEndian.PutUint32(above[:], 121665)
	binary.LittleEndian.PutUint32(d[:], 121666)
	fp25519.Inv(&d, &d)
	fp25519.Mul(&d, &d, &above)
	fp25519.Neg(&d, &d)
	fp25519.Add(&twice, &d, &d)
	fp25519.Neg(&minusOne, &number{1})
	fp25519.InvSqrt(&root, &minusOne, &number{1})
	for _, n := range []*number{&d, &twice, &root} {
		fp25519.Modp(n)
	}
	return splat(d), splat(twice), splat(root)
}()

// points is a point of the curve for each lane, in the extended coordinates of RFC 8032,
// section 5.1.4. That section's formulas hold for all points, of any order, and never give a z of zero.
type points struct {
	x, y, z, t elements
	// e, f, g and h are the formulas' last four values.
	e, f, g, h elements
	field
	_ [48]byte // so that what follows starts on a cache line
}

// addends is points in the form that is quickest to add.
type addends struct{ sum, difference, twiceZ, twiceDT elements }

func (p *points) setIdentity(f field) { p.x, p.y, p.z, p.t, p.field = zero, one, one, zero, f }

// setNegated sets each lane to the negative of the point that its key encodes, or to the identity
// if there is none. Like crypto/ed25519, it takes a y above the prime, and either sign for an x of zero.
func (p *points) setNegated(keys []*[32]byte) (onCurve [lanes]bool) {
	p.setIdentity(fieldFor(len(keys)))
	for lane, key := range keys {
		y := number(*key)
		y[31] &^= 1 << 7
		p.set(&p.y, lane, &y)
	}
	// x is a root of u/v. Up to a factor of the root of -1, that is u * (uv)^((p-5)/8).
	u, v, other, check := &p.e, &p.f, &p.g, &p.h
	p.square(u, &p.y)
	p.multiply(v, u, &curveD)
	p.subtract(u, u, &one)
	p.field.add(v, v, &one)
	p.multiply(other, u, v)
	p.rootPower(&p.x, other, check)
	p.multiply(&p.x, &p.x, u)
	p.shiftIn(check, &p.x, 1, v)
	p.multiply(other, &p.x, &rootOfMinusOne)
	p.subtract(v, &zero, u)
	for lane, key := range keys {
		var x number
		switch p.reduced(check, lane) {
		case p.reduced(u, lane):
			x, onCurve[lane] = p.reduced(&p.x, lane), true
		case p.reduced(v, lane):
			x, onCurve[lane] = p.reduced(other, lane), true
		default:
			p.set(&p.y, lane, &number{1})
		}
		if x[0]&1 == key[31]>>7 {
			fp25519.Neg(&x, &x)
			fp25519.Modp(&x)
		}
		p.set(&p.x, lane, &x)
	}
	p.multiply(&p.t, &p.x, &p.y)
	return onCurve
}

// double leaves t unset.
func (p *points) double() {
	p.field.add(&p.e, &p.x, &p.y)
	p.square(&p.x, &p.x)
	p.square(&p.y, &p.y)
	p.square(&p.z, &p.z)
	p.square(&p.e, &p.e)
	p.field.add(&p.h, &p.x, &p.y)
	p.subtract(&p.g, &p.x, &p.y)
	p.field.add(&p.z, &p.z, &p.z)
	p.subtract(&p.e, &p.h, &p.e)
	p.field.add(&p.f, &p.z, &p.g)
	p.finish()
}

// doubleTimes sets t too.
func (p *points) doubleTimes(times int) {
	for range times {
		p.double()
	}
	if times > 0 {
		p.setT()
	}
}

// add needs t, and sets it.
func (p *points) add(q *addends) {
	p.multiply(&p.z, &p.z, &q.twiceZ)
	p.addScaled(q)
	p.setT()
}

// addScaled takes twiceZ to be 1. It needs t, and leaves it unset.
func (p *points) addScaled(q *addends) {
	p.subtract(&p.e, &p.y, &p.x)
	p.field.add(&p.h, &p.y, &p.x)
	p.multiply(&p.t, &p.t, &q.twiceDT)
	p.multiply(&p.x, &p.e, &q.difference)
	p.multiply(&p.y, &p.h, &q.sum)
	p.subtract(&p.f, &p.z, &p.t)
	p.field.add(&p.g, &p.z, &p.t)
	p.subtract(&p.e, &p.y, &p.x)
	p.field.add(&p.h, &p.y, &p.x)
	p.finish()
}

func (p *points) finish() {
	p.multiply(&p.x, &p.e, &p.f)
	p.multiply(&p.y, &p.g, &p.h)
	p.multiply(&p.z, &p.f, &p.g)
}

// setT follows a doubling or an addition whose result will be added to.
func (p *points) setT() { p.multiply(&p.t, &p.e, &p.h) }

// set needs p's t.
func (a *addends) set(p *points) {
	p.field.add(&a.sum, &p.y, &p.x)
	p.subtract(&a.difference, &p.y, &p.x)
	p.field.add(&a.twiceZ, &p.z, &p.z)
	p.multiply(&a.twiceDT, &p.t, &twiceD)
}

func (a *addends) setNegative(p *points) {
	p.subtract(&a.sum, &p.y, &p.x)
	p.field.add(&a.difference, &p.y, &p.x)
	p.field.add(&a.twiceZ, &p.z, &p.z)
	p.multiply(&a.twiceDT, &p.t, &twiceD)
	p.subtract(&a.twiceDT, &zero, &a.twiceDT)
}
