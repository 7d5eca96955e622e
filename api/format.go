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
}
