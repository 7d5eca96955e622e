package disk

import "golang.org/x/sys/unix"

// isRemote reports whether other hosts may have a file system mounted too.
func isRemote(stat *unix.Statfs_t) bool { return stat.Flags&unix.MNT_LOCAL == 0 }
