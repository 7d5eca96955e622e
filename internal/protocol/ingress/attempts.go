package ingress

import (
	"encoding/binary"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/prefetch"
	"github.com/weirlog/weir/internal/protocol/flow"
)

const (
	// A commit is remembered for at least a generation, since its answer may be lost on the way.
	generationTime, generationWrites = time.Second, 1 << 16
	// mostInDoubt is a few sessions' worth. It matters only if they keep dying before a leader has settled them.
	mostInDoubt = 1 << 18
)

// attempts is the writes accepted here that may yet commit, or have just done so. An HTTP library may send
// one again by itself and show only the second answer, which therefore must not be a refusal.
type attempts struct {
	attemptTable

	// The steps guard the rest. The present generation began at since, and so many have been added in it.
	since time.Time
	added int
	// inDoubt were sent in sessions that have died.
	inDoubt []attemptKey
}

// attemptKey's high half comes from a signature, which is enough to tell that most refused writes are not held.
// Its low half lets only the very bytes that were verified match, so a forgery learns nothing and costs no check.
type attemptKey uint64

var (
	digestSeed   = maphash.MakeSeed()
	signatureMix = rand.Uint64() | 1
)

// highHalfOf takes a signature of the right length.
func highHalfOf(signature []byte) attemptKey {
	return attemptKey(binary.LittleEndian.Uint64(signature) * signatureMix >> 32 << 32)
}

// attemptKeyOf takes the writes under one signature.
func attemptKeyOf(writes []api.Write) attemptKey {
	first := &writes[0]
	digest := maphash.String(digestSeed, first.Gateway) ^ maphash.Bytes(digestSeed, first.Signature)
	if isBundle(first) {
		digest ^= maphash.Comparable(digestSeed, first.Bundle)
	}
	for i := range writes {
		w := &writes[i]
		payload := maphash.Bytes(digestSeed, w.Payload)
		if w.Void {
			payload = ^payload
		}
		digest = maphash.Comparable(digestSeed, [...]uint64{digest, payload, binary.LittleEndian.Uint64(w.ID[:]), binary.LittleEndian.Uint64(w.ID[8:])})
	}
	return highHalfOf(first.Signature) | attemptKey(uint32(digest)|1)
}

// hold adds a request's verified candidates ahead of the step that may accept them.
func (a *attempts) hold(s *scratch) {
	for i := range s.candidates {
		c := &s.candidates[i]
		c.attempt = attemptKeyOf(s.writes(c.places))
	}
	for i := range s.candidates {
		prefetch.ForWriting(a.line(s.candidates[i].attempt))
	}
	s.heldIn = a.now()
	for i := range s.candidates {
		a.add(s.candidates[i].attempt)
	}
}

// keepHeld begins that step. It gives them the present stamp, which age counts on.
func (a *attempts) keepHeld(s *scratch) {
	for i := 0; s.heldIn != a.now() && i < len(s.candidates); i++ {
		if key := s.candidates[i].attempt; a.now()-s.heldIn < attemptGenerations {
			a.renew(key, a.now())
		} else {
			a.add(key)
		}
	}
}

// takeBack undoes hold for one candidate, unless its entry may have gone stale. Another copy's must stay.
func (a *attempts) takeBack(s *scratch, key attemptKey) {
	if a.now()-s.heldIn < attemptGenerations {
		a.remove(key)
	}
}

func (a *attempts) doubt(key attemptKey) {
	a.inDoubt = append(a.inDoubt[max(len(a.inDoubt)+1-mostInDoubt, 0):], key)
}

// age begins a generation when that is due, and keeps what is unsettled for two more. There may be no session.
func (a *attempts) age(now time.Time, s *session) {
	if now.Sub(a.since) < generationTime && a.added < generationWrites {
		return
	}
	stamp := a.now()
	for _, key := range a.inDoubt {
		a.renew(key, stamp)
	}
	if s != nil {
		for _, f := range slices.Concat(s.sent, s.closed, []*forward{s.open, s.openMaybeKnown}) {
			if f != nil && !f.openedAt.After(a.since) { // the others have that stamp
				a.renewUnsettled(f.slots, stamp)
			}
		}
	}
	a.advance()
	a.since, a.added = now, 0
}

func (a *attempts) renewUnsettled(slots []slot, stamp uint16) {
	for i := range slots {
		prefetch.ForWriting(a.line(slots[i].attempt))
	}
	for i := range slots {
		if !slots[i].settled {
			a.renew(slots[i].attempt, stamp)
		}
	}
}

// keepInDoubt rewords the refusals of those that a request has ruled out, where they would hide another attempt.
func (a *attempts) keepInDoubt(s *scratch) {
	s.ruledOut = slices.DeleteFunc(s.ruledOut, func(r ruledOut) bool {
		return !onlyAsksForARetry(&s.Results[r.at]) || len(s.Writes[r.at].Signature) != api.SignatureBytes
	})
	for _, r := range s.ruledOut {
		prefetch.ForReading(a.line(highHalfOf(s.Writes[r.at].Signature)))
	}
	for _, r := range s.ruledOut {
		if a.mayHave(highHalfOf(s.Writes[r.at].Signature)) && a.has(attemptKeyOf(s.writes(r.places))) {
			for at := r.at; at < r.end(); at++ {
				doubtRefusal(&s.Results[at])
			}
		}
	}
}

// onlyAsksForARetry is false of a refusal whose reason the gateway must act on.
func onlyAsksForARetry(r *api.Result) bool {
	return r.Outcome == api.Refused && r.Reason != api.WrongEpoch && r.Reason != api.UpgradeNeeded
}

// doubtRefusal keeps the hint, the pace and the scope.
func doubtRefusal(r *api.Result) {
	r.Outcome, r.Reason, r.Message = api.Unknown, api.TimedOut, "this attempt was refused, but another one may commit"
	if r.RetryAfterMS == 0 { // an unbundle has none
		r.RetryAfterMS = flow.Refusal(api.TimedOut).RetryAfterMS
	}
}
