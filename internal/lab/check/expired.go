package check

// Expired takes that fate of a write that has not been acknowledged. It ends any doubt, so its record would be a violation.
func (l *Ledger) Expired(key Key) {
	h := l.lock(key)
	defer h.Unlock()
	if q := h.questions[key.Seq]; q.foundAt != 0 {
		l.report(CommittedRefusal, key, "was called expired, but is at %d", q.foundAt)
	}
	h.close(key.Seq)
}
