package disk

import (
	"errors"
	"testing"
)

func TestOnlyAKnownFileSystemIsSyncedWhole(t *testing.T) {
	errEach := errors.New("each file was synced")
	// Like FUSE, this one takes a syncfs and does nothing.
	if err := syncVolume("/proc/sys", func(string) error { return errEach }); !errors.Is(err, errEach) {
		t.Errorf("a file system of an unknown kind gave %v", err)
	}
	if allOnOneDevice("/dev") {
		t.Error("the volumes that are mounted in /dev were overlooked")
	}
	if !allOnOneDevice(t.TempDir()) {
		t.Error("an empty folder is said to hold another volume")
	}
}
