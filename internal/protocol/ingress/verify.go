package ingress

import (
	"math"
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/record"
)

// checksFade is how long a check counts toward the genuine part.
const checksFade = 100 * time.Millisecond

// verifications is the signatures of one call's candidates.
type verifications struct {
	each          []signature.Verification
	pointers      []*signature.Verification
	heads, signed []byte
}

// verify drops the candidates whose signatures are wrong. It runs between steps.
func (in *Ingress) verify(g *group, hasTurn bool) {
	cluster := in.State.Cluster()
	g.makeVerifications(api.LogID(cluster.LogId))
	defer g.forgetVerifications()
	if api.Scheme(cluster.Signatures) == api.Synthetic {
		if !hasTurn && in.AwaitTurn != nil {
			in.AwaitTurn(len(g.each))
		}
		g.checkSynthetic()
	} else {
		for i := range g.each {
			g.pointers = append(g.pointers, &g.each[i])
		}
		in.RunChecks(g.pointers, hasTurn)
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
}

func (g *group) makeVerifications(log api.LogID) {
	for i := range g.requests {
		s := &g.requests[i]
		for _, c := range s.candidates {
			w, from := &s.Writes[c.at], len(g.heads)
			head := record.Record{Key: record.Key{ID: w.ID}, Void: w.Void}
			g.heads = head.AppendSignedHead(g.heads, log, w.Gateway)
			g.each = append(g.each, signature.Verification{Key: s.gateways.Key(c.gateway, keyVersion(w)), Head: g.heads[from:], Body: w.Payload, Signature: w.Signature})
		}
	}
	var fetched byte
	for i := range g.each {
		fetched += g.each[i].Key[0]
	}
	runtime.KeepAlive(fetched)
}

func (c *verifications) checkSynthetic() {
	for i := range c.each {
		verification := &c.each[i]
		c.signed = append(append(c.signed[:0], verification.Head...), verification.Body...)
		verification.Genuine = api.Verify(api.Synthetic, verification.Key, c.signed, verification.Signature)
	}
}

func (c *verifications) forgetVerifications() {
	clear(c.each)
	c.each, c.pointers, c.heads = c.each[:0], c.pointers[:0], c.heads[:0]
}

// checkLoad follows the signature checks. Forgeries must not lower the fair rate, or take
// credit: forgers obey no pace, and would have the cores to themselves.
type checkLoad struct {
	// These count recent writes.
	checked, genuine float64
	fadedAt          time.Time
	// bytes are being checked.
	bytes int64
}

func (l *checkLoad) note(now time.Time, checked, genuine int) {
	if age := now.Sub(l.fadedAt); age > checksFade/16 {
		left := math.Exp(-float64(age) / float64(checksFade))
		l.checked, l.genuine, l.fadedAt = l.checked*left, l.genuine*left, now
	}
	l.checked, l.genuine = l.checked+float64(checked), l.genuine+float64(genuine)
}

// genuinePart is the part of writes that pass. With none checked lately, it is 1.
func (l *checkLoad) genuinePart() float64 { return (l.genuine + 1) / (l.checked + 1) }

// checkQueue is what a request of so many writes would meet.
func (in *Ingress) checkQueue(writes int) flow.CheckQueue {
	if in.CheckWait == nil {
		return flow.CheckQueue{}
	}
	return flow.NewCheckQueue(in.CheckWait(writes), in.checks.genuinePart())
}
