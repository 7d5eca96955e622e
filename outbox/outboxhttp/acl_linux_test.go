package outboxhttp

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestATokensReadersAreThoseOfItsAccessList(t *testing.T) {
	const read, owner, others = 4, 0x01, 0x20
	for name, c := range map[string]struct {
		group, mask   uint16
		users, groups []int
	}{
		"the group may not read": {0, read, []int{os.Geteuid(), 1001}, []int{2001}},
		"it may":                 {read, read, []int{os.Geteuid(), 1001}, []int{os.Getegid(), 2001}},
		"the mask forbids all":   {read, 2, []int{os.Geteuid()}, nil},
	} {
		path := filepath.Join(t.TempDir(), "token")
		must(t, os.WriteFile(path, nil, 0o600))
		list, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []aclEntry{
			{owner, 6, 0}, {aclUser, read, 1001}, {aclUser, 2, 1002}, {aclFilesGroup, c.group, 0}, {aclGroup, read, 2001}, {0x10, c.mask, 0}, {others, 0, 0},
		})
		must(t, err)
		if err = unix.Setxattr(path, aclAttribute, list, 0); errors.Is(err, unix.EOPNOTSUPP) {
			t.Skip("this file system has no access lists")
		}
		must(t, err)
		if got, err := ReadersOf(path); err != nil || !slices.Equal(got.IDs, c.users) || !slices.Equal(got.Groups, c.groups) {
			t.Errorf("if %s, the readers are %+v, %v", name, got, err)
		}
	}
}
