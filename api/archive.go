package api

// SetArchive has the cluster keep its whole history in a bucket. It holds no secret.
type SetArchive struct {
	// Location is s3://BUCKET/PREFIX or file:///PATH. An empty one ends archiving, and needs Replace.
	Location string `json:"location"`
	// Recipients are age public keys. There must be one at least, or else NoEncryption.
	Recipients   []string `json:"recipients,omitempty"`
	NoEncryption bool     `json:"no_encryption,omitempty"`
	// Replace gives up an archive that has been written to, or takes it back from a restored copy of the log.
	Replace bool `json:"replace,omitempty"`
}

// ArchiveStatus says how far the archive reaches.
type ArchiveStatus struct {
	Location  string `json:"location"`
	Encrypted bool   `json:"encrypted"`
	// Manifest is the last that was read back in this epoch, and Position is its last record. No trim passes that.
	Manifest string `json:"manifest,omitempty"`
	Position uint64 `json:"position"`
	// FirstPosition is the oldest that a validator with the key can serve.
	FirstPosition uint64 `json:"first_position"`
	// Uploader is the validator that last added to it.
	Uploader string `json:"uploader,omitempty"`
	// LagSeconds is how long this validator has known of a record that is not archived.
	LagSeconds float64 `json:"lag_seconds"`
	// ScrubbedPosition is how far the scrub has come in its present pass.
	ScrubbedPosition uint64 `json:"scrubbed_position"`
	// Problem, unless empty, is why retention is held. Message says more.
	Problem ArchiveProblem `json:"problem,omitempty"`
	Message string         `json:"message,omitempty"`
}

// ArchiveProblem is a reason why an archive cannot be relied on.
type ArchiveProblem string

// The problems.
const (
	ArchiveUnavailable ArchiveProblem = "unavailable" // a request failed, or its answer was wrong
	ArchiveWrongKey    ArchiveProblem = "wrong_key"   // it was begun with other recipients
	ArchiveOtherLog    ArchiveProblem = "other_log"
	ArchiveNotShared   ArchiveProblem = "not_shared" // too few validators find what one has uploaded
	ArchiveEmptied     ArchiveProblem = "emptied"
	ArchiveDamaged     ArchiveProblem = "damaged"  // an object is missing or has changed
	ArchiveGap         ArchiveProblem = "gap"      // the log was trimmed past its end while it was not set
	ArchiveDiverged    ArchiveProblem = "diverged" // another copy of this log has gone on in it
)
