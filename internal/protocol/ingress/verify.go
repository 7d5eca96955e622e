package ingress

import (
	"math"
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// checksFade is how long a check counts toward the genuine part.
	checksFade = 100 * time.Millisecond
	// mostForgeries ends the checks of a request that is Doubted.
	mostForgeries = 16
)

// verifications is the signatures of one call's candidates.
type verifications struct {
	each          []signature.Verification
	pointers      []*signature.Verification
	heads, signed []byte
	checked       int
	renumbered    []secondTry
}

var (
	badSignature = invalid(api.BadSignature, "signature",
		"does not match this log's identity, the gateway, the ID and the payload under that key version")
	behindForgeries = api.Result{
		Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: int64(hint.Vacancy),
		Message: "this write was not checked, since so many signatures before it in its request failed",
	}
)

// verify drops the candidates whose signatures are wrong. It runs between steps.
func (in *Ingress) verify(g *group, hasTurn bool) {
	defer g.forgetVerifications()
	doubted := !hasTurn && g.requests[0].Doubted
	hasTurn = hasTurn || in.awaitTurnForBundles(&g.requests[0])
	cluster := in.State.Cluster()
	for i := range g.requests {
		g.addVerifications(cluster, &g.requests[i])
	}
	checked := len(g.each)
	if doubted {
		checked = in.checkUntilForged(&g.verifications)
	} else {
		in.check(&g.verifications, g.each, hasTurn)
	}
	at, unchecked := -1, behindForgeries
	for i := range g.requests {
		s := &g.requests[i]
		s.keep(func(c *candidate) bool {
			switch at++; {
			case at >= checked:
				s.ruleOut(c, &unchecked)
				unchecked.Message = "" // only the first has it, to keep the answer small
			case !g.each[at].Genuine:
				s.ruleOut(c, new(notGenuine(&s.Writes[c.at], s.gateways.Brief(c.gateway))))
			}
			return g.each[at].Genuine
		})
	}
}

func (v *verifications) addVerifications(cluster *wire.Cluster, s *scratch) {
	log := api.LogID(cluster.LogId)
	for i := range s.candidates {
		c := &s.candidates[i]
		v.noteRenumbered(cluster, s, c)
		w, from := &s.Writes[c.at], len(v.heads)
		body := w.Payload
		if isBundle(w) {
			v.heads, body = api.AppendSignedBundle(v.heads, log, s.writes(c.places)), nil
		} else {
			head := record.Record{Key: record.Key{ID: w.ID}, Void: w.Void}
			v.heads = head.AppendSignedHead(v.heads, log, w.Gateway)
		}
		v.each = append(v.each, signature.Verification{Key: s.gateways.Key(c.gateway, c.keyVersion), Head: v.heads[from:], Body: body, Signature: w.Signature})
	}
}

// check takes the next of v's verifications.
func (in *Ingress) check(v *verifications, some []signature.Verification, hasTurn bool) {
	in.checkOnce(v, some, hasTurn)
	in.tryRenumbered(v, len(some), hasTurn)
}

func (in *Ingress) checkOnce(v *verifications, some []signature.Verification, hasTurn bool) {
	var fetched byte
	for i := range some {
		fetched += some[i].Key[0]
	}
	runtime.KeepAlive(fetched)
	if api.Scheme(in.State.Cluster().Signatures) != api.Synthetic {
		v.pointers = v.pointers[:0]
		for i := range some {
			v.pointers = append(v.pointers, &some[i])
		}
		in.RunChecks(v.pointers, hasTurn)
		return
	}
	if !hasTurn && in.AwaitTurn != nil {
		in.AwaitTurn(len(some))
	}
	for i := range some {
		each := &some[i]
		v.signed = append(append(v.signed[:0], each.Head...), each.Body...)
		each.Genuine = api.Verify(api.Synthetic, each.Key, v.signed, each.Signature)
	}
}

// checkUntilForged returns how many it has checked. Each piece is only as large as those before it were genuine.
func (in *Ingress) checkUntilForged(v *verifications) (checked int) {
	for forged := 0; checked < len(v.each) && forged < mostForgeries; {
		piece := v.each[checked:min(checked+max(checked-forged, mostForgeries), len(v.each))]
		in.check(v, piece, false)
		for i := range piece {
			if checked++; !piece[i].Genuine {
				forged++
			}
		}
	}
	return checked
}

func (v *verifications) forgetVerifications() {
	clear(v.each)
	v.renumbered, v.checked = nil, 0
	v.each, v.pointers, v.heads = v.each[:0], v.pointers[:0], v.heads[:0]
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
func (in *Ingress) checkQueue(writes int, genuinePart float64) flow.CheckQueue {
	if in.CheckWait == nil {
		return flow.CheckQueue{}
	}
	return flow.NewCheckQueue(in.CheckWait(writes), genuinePart)
}
