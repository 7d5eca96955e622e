package api

// BackupReport says how far one backup reaches. Retention follows a single
// backup, which its ID and Folder name together, and a report from another is rejected.
type BackupReport struct {
	ID     ID     `json:"id"`
	Folder string `json:"folder"`
	// Position may be lower than the last time.
	Position uint64 `json:"position"`
	// Rely makes this the backup that retention follows. The first of an epoch needs none.
	Rely bool `json:"rely,omitempty"`
}
