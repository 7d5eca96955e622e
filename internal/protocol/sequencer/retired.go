package sequencer

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// A key is often retired because it has leaked. Its retries still get the positions of what it
// or an earlier key signed. Of a later key's record it learns nothing, not even that there is one.

// retiredFrom is zero unless the write's key is retired. No record has the key from that position on.
func (s *Sequencer) retiredFrom(w *write) uint64 {
	if g := s.State.Gateways.OnLoop(w.key.Gateway); g != nil && w.keyVersion <= g.Retired {
		return g.SignsBefore(w.keyVersion)
	}
	return 0
}

// hide answers a retry as if its ID were new.
func (w *write) hide() { w.position, w.verdict = 0, wire.Receipt_RETIRED_KEY }

// lookUpRetired is the lookup of a write under a retired key. It runs on a worker.
func (s *Sequencer) lookUpRetired(r *record.Record, retiredFrom uint64) (result lookupResult) {
	if result.match, result.err = s.Index.FindSigned(r); result.err != nil || result.match.Position == 0 {
		return result
	}
	if result.hidden = result.match.Position >= retiredFrom; result.hidden {
		return result
	}
	// The key of a trimmed record is not known, and it may be this one.
	signedWith, err := s.KeyVersionAt(result.match.Position)
	result.hidden, result.err = signedWith > r.KeyVersion, err
	return result
}
