package api

import "time"

// Resending is what a restore has undone, and an outbox has yet to send again. The gateway's
// other outboxes hold back the writes that could take those IDs. A higher value covers the lower.
type Resending uint32

const (
	// ResendingNothing is the usual state.
	ResendingNothing Resending = iota
	// ResendingVoids holds back the transfers that have never been paid.
	ResendingVoids
	// ResendingPayments also holds back the voids that may be for paid transfers.
	ResendingPayments
)

// Turn says what a gateway's outboxes may send since a restore. Each allows all that the earlier ones do.
type Turn uint32

const (
	// TurnUnstated comes from a validator of release 0.6.0.
	TurnUnstated Turn = iota
	// TurnAnswered is for the payments and voids that the log had answered.
	TurnAnswered
	// TurnFound is for the payments that an outbox has only found in the log. So they do not upset their own outbox's order.
	TurnFound
	// TurnVoids is for the voids that may be for paid transfers.
	TurnVoids
	// TurnAll is for the transfers that have never been paid, and so may have been cancelled.
	TurnAll
)

// TurnLength is the time within which every outbox that runs notices a restore, and says what it must send again.
const TurnLength = 30 * time.Second

// ResendAll is a CheckInResult.ResendBelow that holds nothing back.
const ResendAll = 1<<53 - 1

// TurnAt returns the turn once the log has taken writes for some time in its epoch. paidAt is the last such time at
// which another outbox was sending payments again, and others is what they are sending now.
func TurnAt(served, paidAt, length time.Duration, others Resending) Turn {
	switch quiet := served - max(paidAt, length); {
	case quiet < 0 || others == ResendingPayments:
		return TurnAnswered
	case quiet < length/2:
		return TurnFound
	case served < 2*length || others == ResendingVoids:
		return TurnVoids
	}
	return TurnAll
}

// CautiousTurnAt is TurnAt where outboxes may count the time themselves. One may have begun a turn late, and has yet to send what it has found.
func CautiousTurnAt(served, paidAt, length time.Duration, others Resending) Turn {
	return min(TurnAt(served, paidAt, length, others), max(TurnFound, TurnAt(served-length, 0, length, ResendingNothing)))
}
