package sequencer

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// A bundle goes every way as one run: it takes all its IDs in the pending set or none, waits, is looked
// up, passes and is judged whole. Only once it is certain to stay out of the log is it taken apart, so
// that each write gets its own answer. Those writes are loose, and gather lets none of them through.

// isUnit reports whether the run is a single write or one bundle, and so cannot be split.
func (r *run) isUnit() bool {
	_, to := r.batch.SignedWith(r.from)
	return r.to <= to
}

// isBundle is for a unit.
func (r *run) isBundle() bool { return !r.loose && r.heads()[0].Bundled() }

// loosen splits a bundle that will not be ordered.
func (r *run) loosen() []*run {
	r.loose = true
	return r.cutAt(r.count(), func(from int) int { return from + 1 })
}

// startsUnit also takes the end of the writes.
func (f *forward) startsUnit(at int) bool {
	return at == len(f.batch.Heads) || f.batch.Place(at).Index == 0
}

// checkBehindProposal takes a bundle of which one ID is that of a write in a proposed entry.
func (s *Sequencer) checkBehindProposal(r, holder *run, at int, gateways *state.Registry) {
	if r.sameSignature(holder.forward, at) {
		s.onRepeat(r, holder, at)
		return
	}
	for _, w := range r.loosen() {
		s.checkUnit(w, gateways)
	}
}

// onBundleLookup takes a bundle whose IDs before result.at were not found.
func (s *Sequencer) onBundleLookup(r *run, result lookupResult) {
	gateways := s.State.Gateways.View()
	tooOld := func(h record.Head) bool { return underLimit(h.Key, gateways) || state.MayBeLost(r.lost, h.Key) }
	switch {
	case result.match.SameBundle:
		result.match.Position -= uint64(result.at - r.from)
		s.onFound(r, result.match)
	case !result.stops() && !slices.ContainsFunc(r.heads(), tooOld):
		s.gather(r)
	default:
		for _, w := range r.loosen() {
			switch {
			case w.from < result.at:
				s.onLookup(w, lookupResult{})
			case w.from == result.at:
				s.onLookup(w, result)
			default:
				s.route(w, gateways)
			}
		}
	}
}

// gatherBundle takes one whose IDs have proved to be new.
func (s *Sequencer) gatherBundle(r *run) {
	if !slices.ContainsFunc(r.heads(), func(h record.Head) bool { return api.IsRawHash(h.ID) }) {
		s.gatherInOrder(r)
		return
	}
	for _, w := range r.loosen() {
		s.gather(w)
	}
}
