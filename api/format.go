package api

// FormatStatus says how far an upgrade has come. The log's level says which stored
// formats it may hold, and rises by itself once every validator reads the next.
type FormatStatus struct {
	Level uint32 `json:"level"`
	// Newest is the highest level that any validator in reach reads.
	Newest uint32 `json:"newest"`
	// UpgradeComplete is true when Level is Newest.
	UpgradeComplete bool `json:"upgrade_complete"`
	// WaitsFor names the validators that hold the level back: those that run an older
	// release, and those out of reach.
	WaitsFor []string `json:"waits_for,omitempty"`
	// HeldBy lists requests of the last day that the next level would refuse, one for each
	// validator at most. They hold the level back until Command.RaiseLevel.
	HeldBy []OutdatedRequest `json:"held_by,omitempty"`
}

// OutdatedRequest is a request that passed only because an upgrade is incomplete.
type OutdatedRequest struct {
	What Outdated `json:"what"`
	// Gateway is empty for a read.
	Gateway   string `json:"gateway,omitempty"`
	Validator string `json:"validator"`
}

// Outdated is what is wrong with an OutdatedRequest.
type Outdated string

const (
	// OutdatedID is a write whose ID is no UUID.
	OutdatedID Outdated = "id_is_no_uuid"
	// OutdatedOutbox is a write or a check-in from an outbox of release 0.4.0.
	OutdatedOutbox Outdated = "old_outbox"
	// OutdatedEpoch is a write or a position that names no epoch, on a log that has been restored.
	OutdatedEpoch Outdated = "no_epoch"
)
