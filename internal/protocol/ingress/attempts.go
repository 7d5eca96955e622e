package ingress

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// A commit is remembered for one or two generations, since its answer may be lost on the way.
	generationTime, generationWrites = time.Second, 1 << 16
	// mostInDoubt is a few sessions' worth. It matters only if they keep dying before a leader has settled them.
	mostInDoubt = 1 << 18
)

// attempts is the writes accepted here that may yet commit, or have just done so. An HTTP library may send
// one again by itself and show only the second answer, which therefore must not be a refusal.
type attempts struct {
	young, old map[attemptKey]attempt
	youngSince time.Time
	// carried of the young ones are from before youngSince.
	carried int
	// inDoubt were sent in sessions that have died.
	inDoubt []attemptKey
}

// attemptKey is the start of a signature.
type attemptKey uint64

type attempt struct {
	// digest lets only the very bytes that were verified match, so a forgery learns nothing and costs no check.
	digest uint64
	copies int32
}

var digestSeed = maphash.MakeSeed()

func attemptKeyOf(w *api.Write) attemptKey {
	return attemptKey(binary.LittleEndian.Uint64(w.Signature))
}

func digestOf(w *api.Write) uint64 {
	return maphash.Comparable(digestSeed, struct {
		gateway, payload, signature uint64
		id                          api.ID
	}{maphash.String(digestSeed, w.Gateway), maphash.Bytes(digestSeed, w.Payload), maphash.Bytes(digestSeed, w.Signature), w.ID})
}

func newAttempts() attempts {
	return attempts{young: map[attemptKey]attempt{}, old: map[attemptKey]attempt{}}
}

// find returns the generation that has a key, or else the young one.
func (a *attempts) find(key attemptKey) (map[attemptKey]attempt, attempt) {
	if found, ok := a.old[key]; ok {
		return a.old, found
	}
	return a.young, a.young[key]
}

func (a *attempts) add(key attemptKey, digest uint64) {
	generation, found := a.find(key)
	generation[key] = attempt{digest, found.copies + 1}
}

// withdraw takes an attempt that has committed nothing, and never will. It reports whether there is another.
func (a *attempts) withdraw(key attemptKey) (others bool) {
	generation, found := a.find(key)
	if found.copies--; found.copies > 0 {
		generation[key] = found
	} else {
		delete(generation, key)
	}
	return found.copies > 0
}

func (a *attempts) holds(w *api.Write) bool {
	if len(w.Signature) != api.SignatureBytes {
		return false
	}
	_, found := a.find(attemptKeyOf(w))
	return found.copies > 0 && found.digest == digestOf(w)
}

func (a *attempts) doubt(key attemptKey) {
	a.inDoubt = append(a.inDoubt[max(len(a.inDoubt)+1-mostInDoubt, 0):], key)
}

// age forgets the old generation when that is due, except for what is unsettled. There may be no session.
func (a *attempts) age(now time.Time, s *session) {
	if now.Sub(a.youngSince) < generationTime && len(a.young) < a.carried+generationWrites {
		return
	}
	unsettled := slices.Clone(a.inDoubt)
	if s != nil {
		unsettled = s.appendUnsettled(unsettled)
	}
	kept := make([]attempt, len(unsettled))
	for i, key := range unsettled {
		_, kept[i] = a.find(key)
	}
	clear(a.old)
	a.young, a.old = a.old, a.young
	for i, key := range unsettled {
		delete(a.old, key)
		a.young[key] = kept[i]
	}
	a.youngSince, a.carried = now, len(a.young)
}

func (s *session) appendUnsettled(keys []attemptKey) []attemptKey {
	for _, f := range slices.Concat(s.sent, s.closed, []*forward{s.open, s.openMaybeKnown}) {
		for i := 0; f != nil && i < len(f.slots); i++ {
			if !f.slots[i].settled {
				keys = append(keys, f.slots[i].attempt)
			}
		}
	}
	return keys
}

// keepInDoubt rewords the refusals that a request has had so far, where they would hide another attempt.
func (a *attempts) keepInDoubt(s *scratch) {
	for i := range s.Results {
		if result := &s.Results[i]; onlyAsksForARetry(result) && a.holds(&s.Writes[i]) {
			doubtRefusal(result)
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
}
