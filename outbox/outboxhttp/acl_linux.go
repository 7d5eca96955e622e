package outboxhttp

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// These are from the kernel's posix_acl.h and posix_acl_xattr.h.
const (
	aclAttribute                     = "system.posix_acl_access"
	aclUser, aclFilesGroup, aclGroup = 0x02, 0x04, 0x08
	aclVersionBytes, aclEntryBytes   = 4, 8
)

type aclEntry struct {
	Tag, Rights uint16
	ID          uint32
}

// sharedWith returns who may read a file whose mode has the group's bit for that.
// If the file has an access list, that bit is only the list's mask.
func sharedWith(path string, group int) (Users, error) {
	list := make([]byte, 64<<10) // the most that an attribute holds
	n, err := unix.Getxattr(path, aclAttribute, list)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return Users{Groups: []int{group}}, nil
	} else if err != nil {
		return Users{}, fmt.Errorf("cannot read the access list of %s: %w", path, err)
	}
	entries := make([]aclEntry, max(n-aclVersionBytes, 0)/aclEntryBytes)
	_, err = binary.Decode(list[aclVersionBytes:], binary.LittleEndian, entries)
	var users Users
	for _, e := range entries {
		switch {
		case e.Rights&unix.S_IROTH == 0:
		case e.Tag == aclUser:
			users.IDs = append(users.IDs, int(e.ID))
		case e.Tag == aclFilesGroup:
			users.Groups = append(users.Groups, group)
		case e.Tag == aclGroup:
			users.Groups = append(users.Groups, int(e.ID))
		}
	}
	return users, err
}
