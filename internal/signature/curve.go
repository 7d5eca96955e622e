package signature

import "filippo.io/edwards25519/field"

// The curve's constant d = -121665/121666, twice that, and a square root of -1.
var curveD, twiceD, rootOfMinusOne = func() (d, twice, root elements) {
	unit := new(field.Element).One()
	n := new(field.Element).Mult32(unit, 121666)
	n.Invert(n).Mult32(n, 121665).Negate(n)
	i, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(unit), unit)
	return splat(limbsOf(n.Bytes())), splat(limbsOf(n.Add(n, n).Bytes())), splat(limbsOf(i.Bytes()))
}()

// points is a point of the curve for each lane, in the extended coordinates of RFC 8032,
// section 5.1.4. That section's formulas hold for all points, of any order.
type points struct {
	x, y, z, t elements
	// e, f, g and h are the formulas' last four values.
	e, f, g, h elements
}

// addends is points in the form that is quickest to add.
type addends struct{ sum, difference, twiceZ, twiceDT elements }

func (p *points) setIdentity() { p.x, p.y, p.z, p.t = zero, one, one, zero }

func (p *points) copyLane(lane int, from *points) {
	p.x.copyLane(lane, &from.x)
	p.y.copyLane(lane, &from.y)
	p.z.copyLane(lane, &from.z)
	p.t.copyLane(lane, &from.t)
}

// setNegated sets each lane to the negative of the point that its key encodes, and
// reports whether there is one. Like crypto/ed25519, it takes a y above the prime, and
// either sign for an x of zero.
func (p *points) setNegated(keys *[lanes]*[32]byte) (onCurve [lanes]bool) {
	for lane, key := range keys {
		p.y.set(lane, new(limbsOf(key[:])))
	}
	// x is a root of u/v. Up to a factor of the root of -1, that is u * (uv)^((p-5)/8).
	u, v, other, check := &p.e, &p.f, &p.g, &p.h
	square(u, &p.y)
	multiply(v, u, &curveD)
	subtract(u, u, &one)
	add(v, v, &one)
	multiply(&p.x, u, v)
	rootPower(&p.x, &p.x)
	multiply(&p.x, &p.x, u)
	shiftIn(check, &p.x, 1, v)
	multiply(other, &p.x, &rootOfMinusOne)
	subtract(v, &zero, u)
	for lane := range lanes {
		found := check.reduced(lane)
		if onCurve[lane] = found == u.reduced(lane); !onCurve[lane] {
			onCurve[lane] = found == v.reduced(lane)
			p.x.copyLane(lane, other)
		}
	}
	subtract(other, &zero, &p.x)
	for lane, key := range keys {
		if p.x.reduced(lane)[0]&1 == uint64(key[31]>>7) {
			p.x.copyLane(lane, other)
		}
	}
	p.z = one
	multiply(&p.t, &p.x, &p.y)
	return onCurve
}

// double leaves t unset.
func (p *points) double() {
	add(&p.e, &p.x, &p.y)
	square(&p.x, &p.x)
	square(&p.y, &p.y)
	square(&p.z, &p.z)
	square(&p.e, &p.e)
	add(&p.h, &p.x, &p.y)
	subtract(&p.g, &p.x, &p.y)
	add(&p.z, &p.z, &p.z)
	subtract(&p.e, &p.h, &p.e)
	add(&p.f, &p.z, &p.g)
	p.finish()
}

// doubleTimes sets t too.
func (p *points) doubleTimes(times int) {
	for range times {
		p.double()
	}
	p.setT()
}

// add needs t, and leaves it unset.
func (p *points) add(q *addends) {
	multiply(&p.z, &p.z, &q.twiceZ)
	p.addScaled(q)
}

// addScaled takes twiceZ to be 1.
func (p *points) addScaled(q *addends) {
	subtract(&p.e, &p.y, &p.x)
	add(&p.h, &p.y, &p.x)
	multiply(&p.t, &p.t, &q.twiceDT)
	multiply(&p.x, &p.e, &q.difference)
	multiply(&p.y, &p.h, &q.sum)
	subtract(&p.f, &p.z, &p.t)
	add(&p.g, &p.z, &p.t)
	subtract(&p.e, &p.y, &p.x)
	add(&p.h, &p.y, &p.x)
	p.finish()
}

func (p *points) finish() {
	multiply(&p.x, &p.e, &p.f)
	multiply(&p.y, &p.g, &p.h)
	multiply(&p.z, &p.f, &p.g)
}

// setT follows a doubling or an addition whose result will be added to.
func (p *points) setT() { multiply(&p.t, &p.e, &p.h) }

// setWithNegative sets a to p, and negative to -p.
func (a *addends) setWithNegative(negative *addends, p *points) {
	add(&a.sum, &p.y, &p.x)
	subtract(&a.difference, &p.y, &p.x)
	add(&a.twiceZ, &p.z, &p.z)
	multiply(&a.twiceDT, &p.t, &twiceD)
	negative.sum, negative.difference, negative.twiceZ = a.difference, a.sum, a.twiceZ
	subtract(&negative.twiceDT, &zero, &a.twiceDT)
}

// setMultiples fills a table of 2n+1 entries with -n to n times p, and uses p up.
func setMultiples(table []addends, p *points) {
	n := len(table) / 2
	table[n] = addends{sum: one, difference: one}
	add(&table[n].twiceZ, &one, &one)
	for i := 1; i <= n; i++ {
		if i > 1 {
			p.add(&table[n+1])
			p.setT()
		}
		table[n+i].setWithNegative(&table[n-i], p)
	}
}
