package disk

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSyncTreeReachesEveryFileAndName(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	root := filepath.Join(top, "new", "data")
	if err := errors.Join(err, os.MkdirAll(root+"/sub", 0o700), os.WriteFile(root+"/a", nil, 0o400), os.WriteFile(root+"/sub/b", nil, 0o600),
		os.Mkdir(root+"/.snapshot", 0o700), os.Symlink("gone", root+"/dangling"), unix.Mkfifo(root+"/pipe", 0o600), os.Symlink(root, top+"/link")); err != nil {
		t.Fatal(err)
	}
	var synced sync.Map
	if err := syncTree(top+"/link", func(f *os.File) error { synced.Store(f.Name(), true); return nil }); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{root + "/a", root + "/sub/b", root + "/sub", root, top + "/new", top} {
		if _, ok := synced.Load(want); !ok {
			t.Errorf("%s was not synced", want)
		}
	}
	if _, ok := synced.Load(root + "/.snapshot"); ok {
		t.Error("it went into the file system's snapshots")
	}
	if err := syncTree(root, func(*os.File) error { return unix.EIO }); !errors.Is(err, unix.EIO) {
		t.Errorf("a failed sync gave %v", err)
	}
}
