package disk

// SyncVolume is SyncEach, since macOS has no syncfs.
func SyncVolume(path string, synced func()) error { return SyncEach(path, synced) }
