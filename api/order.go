package api

import "github.com/google/uuid"

// Order makes a Batch an ordered request. Its writes must be of one gateway. What
// commits of them is a prefix, in the order given, and so are the results that say
// "committed". The zero value is a request that follows no other.
type Order struct {
	// Sequence lets several requests be under way at once. The sender draws it at
	// random, and gives each request the number of writes before it as its Offset. A
	// request commits nothing unless all of those have. After any failure the sender
	// starts a new sequence, from its first write that is not known to have committed.
	Sequence uuid.UUID `json:"sequence,omitzero"`
	Offset   uint32    `json:"offset,omitempty"`
	// Epoch, if set, is the only one in which the request may commit. A recovery
	// may have lost the acknowledged writes that it is meant to follow.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Reasons for refusing a write of an ordered request.
const (
	// OutOfOrder says that a write before this one has not gone through.
	OutOfOrder Reason = "out_of_order"
	WrongEpoch Reason = "wrong_epoch"
	// UpgradeNeeded says that some validator still runs a release that cannot keep an order.
	UpgradeNeeded Reason = "upgrade_needed"
)
