package check

// TooOld takes that answer to an attempt or to a lookup, with the last position that it allows the write.
func (l *Ledger) TooOld(a *Attempt, through uint64) {
	if a.Position > through {
		l.report(BadTooOld, a.Key, "was acknowledged at %d, and then was too old for any position after %d", a.Position, through)
	}
	l.forgotten.Lock()
	defer l.forgotten.Unlock()
	l.forgotten.through = max(l.forgotten.through, through)
}

// leftBehind takes too_old for a write that has not been acknowledged. Only an attempt
// in doubt, or a later write of its gateway, can have put its ID under a limit.
func (l *Ledger) leftBehind(a *Attempt, through uint64) {
	h := l.lock(a.Key)
	defer h.Unlock()
	q := h.questions[a.Seq]
	if q.doubted {
		q.dropped, q.barredFrom = true, through+1
		l.weigh(h, a.Key, q)
	} else if h.sent.Load() == a.Seq+1 && !a.Interleaved {
		l.report(BadTooOld, a.Key, "was too old, though it is its gateway's newest and had only been refused")
	}
}

// Retained takes the oldest position that the log holds at the end of the run.
func (l *Ledger) Retained(first uint64) {
	l.forgotten.Lock()
	defer l.forgotten.Unlock()
	if through := l.forgotten.through; through >= first {
		l.violations.Add(BadTooOld, "IDs through position %d were forgotten, but the log still starts at %d", through, first)
	}
}
