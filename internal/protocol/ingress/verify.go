package ingress

import (
	"math"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/signature"
)

// checksFade is how long a check counts toward the load on the cores.
const checksFade = 100 * time.Millisecond

// claims is the signatures of one call's candidates.
type claims struct {
	each     []signature.Claim
	pointers []*signature.Claim
	heads    []byte
}

// verify drops the candidates whose signatures are wrong, and reports how full
// the queue of checks was. At 1 or more it has checked none. It runs without mu.
func (in *Ingress) verify(g *group, hasTurn bool) (fullness float64) {
	cluster := in.State.Cluster()
	log, scheme := api.LogID(cluster.LogId), api.Scheme(cluster.Signatures)
	for i := range g.requests {
		for j := range g.requests[i].candidates {
			c, from := &g.requests[i].candidates[j], len(g.heads)
			claim := signature.Claim{Key: c.gateway.Key(c.record.KeyVersion), Body: c.record.Payload, Signature: c.record.Signature}
			g.heads = c.record.AppendSignedHead(g.heads, log, c.gateway.Name)
			if scheme == api.Synthetic { // too cheap to be worth a turn
				g.heads = append(g.heads, claim.Body...)
				claim.Genuine, g.heads = api.Verify(scheme, claim.Key, g.heads, claim.Signature), g.heads[:0]
			} else {
				claim.Head = g.heads[from:]
			}
			g.each = append(g.each, claim)
		}
	}
	defer g.forgetClaims()
	if scheme != api.Synthetic {
		for i := range g.each {
			g.pointers = append(g.pointers, &g.each[i])
		}
		if fullness = in.RunChecks(g.pointers, hasTurn); fullness >= 1 {
			return fullness
		}
	}
	verdicts := g.each
	for i := range g.requests {
		s := &g.requests[i]
		kept := s.candidates[:0]
		for j, c := range s.candidates {
			if verdicts[j].Genuine {
				kept = append(kept, c)
			} else {
				s.Results[c.at] = invalid(api.BadSignature, "signature",
					"does not match this log's identity, the gateway, the ID and the payload under that key version")
			}
		}
		s.candidates, verdicts = kept, verdicts[len(s.candidates):]
	}
	return fullness
}

func (c *claims) forgetClaims() {
	clear(c.each)
	c.each, c.pointers, c.heads = c.each[:0], c.pointers[:0], c.heads[:0]
}

// onVerified takes the outcome of verify for so many screened writes, and refuses
// them if they went unchecked. It returns the part of the request's starved
// writes that should count as demand.
func (in *Ingress) onVerified(s *scratch, results []api.Result, screened int, fullness float64) (genuine float64) {
	load := in.checks.at(in.Now())
	load.offered += float64(screened)
	load.fullness += float64(screened) * min(fullness, 1)
	if fullness < 1 {
		load.checked += float64(screened)
		load.genuine += float64(len(s.candidates))
		return float64(len(s.candidates)) / float64(screened)
	}
	for i := range s.candidates {
		c := &s.candidates[i]
		in.refuse(c, api.OverCapacity, results)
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
