package marker

// MountOf is zero, since nothing here shows that a file system was mounted anew.
func MountOf(string) uint64 { return 0 }
