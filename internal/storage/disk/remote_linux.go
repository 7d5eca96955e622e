package disk

import "golang.org/x/sys/unix"

// isRemote reports whether other hosts may have a file system mounted too.
func isRemote(stat *unix.Statfs_t) bool {
	switch uint32(stat.Type) {
	case unix.NFS_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC:
		return true
	}
	return false
}
