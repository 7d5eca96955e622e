package ingress

import (
	"math"
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/record"
)

// checksFade is how long a check counts toward the load on the cores.
const checksFade = 100 * time.Millisecond

// claims is the signatures of one call's candidates.
type claims struct {
	each          []signature.Claim
	pointers      []*signature.Claim
	heads, signed []byte
}

// verify drops the candidates whose signatures are wrong, and reports how full
// the queue of checks was. At 1 or more it has checked none. It runs without mu.
func (in *Ingress) verify(g *group, hasTurn bool) (fullness float64) {
	cluster := in.State.Cluster()
	g.makeClaims(api.LogID(cluster.LogId))
	defer g.forgetClaims()
	if api.Scheme(cluster.Signatures) == api.Synthetic { // too cheap to be worth a turn
		g.checkSynthetic()
	} else {
		for i := range g.each {
			g.pointers = append(g.pointers, &g.each[i])
		}
		if fullness = in.RunChecks(g.pointers, hasTurn); fullness >= 1 {
			return fullness
		}
	}
	next := 0
	for i := range g.requests {
		s := &g.requests[i]
		s.keep(func(c *candidate) bool {
			genuine := g.each[next].Genuine
			if next++; !genuine {
				s.Results[c.at] = invalid(api.BadSignature, "signature",
					"does not match this log's identity, the gateway, the ID and the payload under that key version")
			}
			return genuine
		})
	}
	return fullness
}

func (g *group) makeClaims(log api.LogID) {
	for i := range g.requests {
		s := &g.requests[i]
		for _, c := range s.candidates {
			w, from := &s.Writes[c.at], len(g.heads)
			head := record.Record{Key: record.Key{ID: w.ID}, Void: w.Void}
			g.heads = head.AppendSignedHead(g.heads, log, w.Gateway)
			g.each = append(g.each, signature.Claim{Key: s.gateways.Key(c.gateway, keyVersion(w)), Head: g.heads[from:], Body: w.Payload, Signature: w.Signature})
		}
	}
	var fetched byte
	for i := range g.each {
		fetched += g.each[i].Key[0]
	}
	runtime.KeepAlive(fetched)
}

func (c *claims) checkSynthetic() {
	for i := range c.each {
		claim := &c.each[i]
		c.signed = append(append(c.signed[:0], claim.Head...), claim.Body...)
		claim.Genuine = api.Verify(api.Synthetic, claim.Key, c.signed, claim.Signature)
	}
}

func (c *claims) forgetClaims() {
	clear(c.each)
	c.each, c.pointers, c.heads = c.each[:0], c.pointers[:0], c.heads[:0]
}

// onVerified takes the outcome of verify for the screened writes, and refuses
// them if they went unchecked. It returns the part of the request's starved
// writes that should count as demand.
func (in *Ingress) onVerified(s *scratch, fullness float64, now time.Time) (genuine float64) {
	load, screened := in.checks.at(now), s.screened
	load.offered += float64(screened)
	load.fullness += float64(screened) * min(fullness, 1)
	if fullness < 1 {
		load.checked += float64(screened)
		load.genuine += float64(len(s.candidates))
		return float64(len(s.candidates)) / float64(screened)
	}
	for i := range s.candidates {
		c := &s.candidates[i]
		in.refuse(c, api.OverCapacity, s.Results)
		s.noteRefused(c)
	}
	s.candidates = s.candidates[:0]
	return load.excess()
}

// checkLoad counts recent writes, so that cores which cannot keep up lower the
// fair rate as a full window does. Forgeries must not lower it: forgers obey no
// pace, and would have the cores to themselves.
type checkLoad struct {
	offered, checked, genuine float64
	fullness                  float64 // of the queue, summed over the offered
	fadedAt                   time.Time
}

func (l *checkLoad) at(now time.Time) *checkLoad {
	if age := now.Sub(l.fadedAt); age > checksFade/16 {
		left := math.Exp(-float64(age) / float64(checksFade))
		*l = checkLoad{l.offered * left, l.checked * left, l.genuine * left, l.fullness * left, now}
	}
	return l
}

// genuinePart is the part of writes that pass. With none checked lately, it is 1.
func (l *checkLoad) genuinePart() float64 { return (l.genuine + 1) / (l.checked + 1) }

// used is how full the genuine writes alone would keep the queue of checks.
func (l *checkLoad) used() float64 { return min(1, l.genuinePart()*l.fullness/(l.checked+1)) }

// excess is the part of the unchecked writes that the cores would have had no
// time for even with no forgeries.
func (l *checkLoad) excess() float64 {
	return max(0, l.genuinePart()*l.offered-l.checked) / max(1, l.offered-l.checked)
}
