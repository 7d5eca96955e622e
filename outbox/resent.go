package outbox

// resent follows the payments that are sent again after a salvage, which go in the order of their keys.
// One that was lost gets a new position, while later ones keep theirs.
type resent struct {
	Watched bool `json:"watched,omitempty"`
	// These are of the last that has committed.
	Key      rowKey `json:"key,omitzero"`
	Position uint64 `json:"position,omitempty"`
}

// noteResent reports a payment that has kept its place before an earlier one.
func (t *tx) noteResent(r row, position uint64) {
	if !t.Resent.Watched {
		return
	}
	if position < t.Resent.Position && later(r.key, t.Resent.Key) {
		if _, earlier := t.locate(t.Resent.Key); earlier != nil {
			t.draft(t.store.reversed, "Reference %q, and any just before it that the salvage lost too, is now out of order, behind %q.", earlier.reference(), r.Reference)
		}
	}
	t.Resent.Key, t.Resent.Position = r.key, position
}
