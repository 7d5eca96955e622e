package api

// Resending is what a restore has undone, and an outbox has yet to send again. The gateway's
// other outboxes hold back the writes that could take those IDs. A higher value covers the lower.
type Resending uint32

const (
	// ResendingNothing is the usual state.
	ResendingNothing Resending = iota
	// ResendingVoids holds back the transfers that were waiting at the restore.
	ResendingVoids
	// ResendingPayments also holds back the voids of names that are too old.
	ResendingPayments
)
