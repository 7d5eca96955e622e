package outbox

// adoptRecord stores another outbox's payment or void before a caller hears of it. That outbox may have
// missed the log's answer, or may lose its folder, and then only this one can send it again after a restore.
func (o *Outbox) adoptRecord(name Name, record *logged) error {
	backedUp := record.BackedUp == nil || *record.BackedUp >= record.Position
	if record.Trimmed || backedUp && !record.Time.IsZero() && o.sender.surelyOlder(record.Time.Time, o.cfg.Keep) { // it would have expired
		return nil
	}
	e := event{kind: onFound, name: name, verdict: verdict{state: Cancelled, position: record.Position, epoch: record.Epoch}}
	if !record.Void {
		e.verdict.state, e.payload, e.digest = Committed, record.bytes, record.digest
	}
	var refusal error
	err := o.store.do(func(t *tx) {
		if record.Epoch != t.Epoch || t.RecoverFrom != 0 {
			refusal = errNewEpoch
			return
		}
		old, _ := t.find(name.Reference)
		_, refusal = o.admit(t, old, e)
		t.Binding.Fixed = true
	})
	if err != nil {
		return err
	}
	return refusal
}
