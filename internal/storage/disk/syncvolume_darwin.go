package disk

// SyncVolume is SyncTree, since macOS has no syncfs.
func SyncVolume(path string) error { return SyncTree(path) }
