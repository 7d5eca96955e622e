package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

// watchedFolder holds the files "closed" and "spare", and "active", which is open.
func watchedFolder(t *testing.T) (path string, w *disk.Watched, active disk.File) {
	path = filepath.Join(t.TempDir(), "data")
	dir, err := disk.OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(os.WriteFile(filepath.Join(path, "closed"), nil, 0o600), os.WriteFile(filepath.Join(path, "spare"), nil, 0o600))
	w, watchErr := disk.Watch(dir, func(name string) bool { return name != "spare" })
	active, createErr := w.Create("next")
	if err := errors.Join(err, watchErr, createErr, w.Rename("next", "active")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = active.Close(), w.Close() })
	return path, w, active
}

func TestAWatchedFolderNoticesWhatOthersTakeAway(t *testing.T) {
	for name, c := range map[string]struct {
		harm            func(path string) error
		inSync, inCheck bool
	}{
		"the folder is deleted": {os.RemoveAll, true, true},
		"the folder is moved":   {func(path string) error { return os.Rename(path, path+"2") }, true, true},
		"a copy takes its place": {func(path string) error {
			return errors.Join(os.Rename(path, path+"2"), os.CopyFS(path, os.DirFS(path+"2")))
		}, true, true},
		"the open file is deleted":  {func(path string) error { return os.Remove(path + "/active") }, true, true},
		"the open file is replaced": {func(path string) error { return os.Rename(path+"/spare", path+"/active") }, true, runtime.GOOS == "linux"},
		"a closed file is deleted":  {func(path string) error { return os.Remove(path + "/closed") }, true, true},
		"a closed file is moved":    {func(path string) error { return os.Rename(path+"/closed", path+"2") }, true, true},
		"a closed file is deleted after more changes than Linux queues": {func(path string) (err error) {
			for range 1 << 14 {
				err = errors.Join(err, os.Rename(path+"/spare", path+"/other"), os.Rename(path+"/other", path+"/spare"))
			}
			return errors.Join(err, os.Remove(path+"/closed"))
		}, true, true},
		"a spare file is deleted": {func(path string) error { return os.Remove(path + "/spare") }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			path, w, active := watchedFolder(t)
			if err := errors.Join(active.Sync(), w.Check(), c.harm(path)); err != nil {
				t.Fatal(err)
			}
			synced, checked := active.Sync(), w.Check()
			if errors.Is(synced, disk.ErrVanished) != c.inSync || errors.Is(checked, disk.ErrVanished) != c.inCheck {
				t.Errorf("Sync gave %v, and Check %v", synced, checked)
			}
		})
	}
}

func TestAWatchedFolderIsNotAlarmedByItsOwnChanges(t *testing.T) {
	_, w, active := watchedFolder(t)
	var changing sync.WaitGroup
	defer changing.Wait()
	changing.Go(func() {
		for range 300 {
			f, err := w.Create("temporary")
			again, againErr := w.Create("temporary")
			err = errors.Join(err, againErr, again.Close(), w.Rename("temporary", "closed"), w.Remove("closed"), f.Sync(), f.Close())
			if err := errors.Join(err, w.Rename("active", "renamed"), w.Rename("renamed", "active")); err != nil {
				t.Error(err)
			}
		}
	})
	for range 300 {
		if err := errors.Join(active.Sync(), w.Check(), w.Lost()); err != nil {
			t.Fatal(err)
		}
	}
}
