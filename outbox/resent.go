package outbox

// resent follows this outbox's own payments that are sent again, which go in the order of their keys. A later one can
// still come first: a salvage may have kept it, or an outbox that had found it may have sent it while this one was away.
type resent struct {
	Watched bool `json:"watched,omitempty"`
	// These are of the last that has committed.
	Key      rowKey `json:"key,omitzero"`
	Position uint64 `json:"position,omitempty"`
	UndoneAt uint64 `json:"undone_at,omitempty"`
}

// resendsBefore reports whether noteResent has yet to hear of a payment below a key.
func (t *tx) resendsBefore(key rowKey) bool {
	if !t.Resent.Watched {
		return false
	}
	next := t.search(t.Resent.Key, 1, func(c *chunk) bool { return c.Waiting > 0 && !later(c.First, key) },
		func(r record) bool {
			return r.state() == Waiting && !r.key().inherited() && r.has(wasPaidBit) && !r.adopted()
		})
	return len(next) > 0 && later(key, next[0].key)
}

// noteResent reports a payment that is in the log before an earlier one.
func (t *tx) noteResent(r row, position uint64) {
	if !t.Resent.Watched {
		return
	}
	if isLater := later(r.key, t.Resent.Key); isLater == (position < t.Resent.Position) && r.key != t.Resent.Key {
		if r.undoneAt != 0 && t.Resent.UndoneAt != 0 && isLater == (r.undoneAt < t.Resent.UndoneAt) {
			return // it was so before the restore, as with a late repeat, and the next is compared with the last all the same
		}
		if _, last := t.locate(t.Resent.Key); last != nil {
			first, second := string(last.reference()), r.Reference
			if !isLater {
				first, second = second, first
			}
			t.draft(t.store.reversed, "Reference %q, and perhaps some just before it, is now out of order, behind %q.", first, second)
		}
	}
	t.Resent.Key, t.Resent.Position, t.Resent.UndoneAt = r.key, position, r.undoneAt
}
