package outbox

import (
	"context"
)

// askAboutOversize looks up the transfer that a proxy has turned down, since no validator gets
// to say that another payload has taken its ID. It runs between passes.
func (s *sender) askAboutOversize(ctx context.Context) error {
	held := s.health.oversized()
	if summary := s.store.summary(); summary.Waiting == 0 || later(summary.Oldest, held.ID) {
		return nil
	}
	record, err := s.gateway.Lookup(ctx, held.logID())
	if taken := err == nil && !record.Trimmed && digestOf(record.Payload) != held.digest; !taken {
		return nil // it stays in doubt, and the pass will meet any failure that lasts
	}
	return s.store.do(func(t *tx) {
		if r, _ := t.find(held.Reference); r.ID == held.ID && r.State == Waiting && t.Epoch == record.Epoch {
			s.cfg.Log.Warn("another payload has committed under a transfer's ID, which cancels it", "reference", r.Reference, "id", r.ID, "position", record.Position)
			t.cancel(r)
		}
	})
}
