package outbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// A source tells a folder's reports from those of the gateway's other outboxes. A copy has all of the
// folder's bytes, so the source also follows from where the folder is. See journal/what-the-status-knows.md.

// place differs between any two copies of a folder, but for images of a whole disk at one path on hosts of one name.
func (f *folder) place() ([]byte, error) {
	stamp, err := f.Open(stampName)
	if err != nil {
		return nil, err
	}
	born, err := stamp.Born()
	var inode uint64 // not every file system keeps birth times
	if info, err := os.Stat(f.path); err == nil {
		inode = info.Sys().(*syscall.Stat_t).Ino
	}
	host, hostErr := os.Hostname()
	path, pathErr := realPath(f.path)
	return fmt.Appendf(nil, "%d %d %s %s", born.UnixNano(), inode, host, path), errors.Join(err, hostErr, pathErr, stamp.Close())
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// sourceAt is not zero. Release 0.4.0 knew no place.
func (s *store) sourceAt(place []byte) uint32 {
	return uint32(hashOf(s.references.secret, place)[1]) | 1
}

// source stays that of release 0.4.0 where the folder was upgraded, or its last backlog would be reported for good.
func (s *store) source() uint32 {
	if s.summary().Upgrade.Place == s.place {
		return s.sourceAt(nil)
	}
	return s.place
}
