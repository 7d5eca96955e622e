package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

func TestALossIsKnownAtOnceWithNoSync(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(path string) error
		lost bool
	}{
		"the folder is deleted": {os.RemoveAll, true},
		"the folder is moved":   {func(path string) error { return os.Rename(path, path+"2") }, true},
		"its parent is moved":   {func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+"2") }, true},
		"the lock is deleted":   {func(path string) error { return os.Remove(filepath.Join(path, disk.LockName)) }, true},
		"a file is deleted":     {func(path string) error { return os.Remove(path + "/closed") }, true},
		"a file is moved":       {func(path string) error { return os.Rename(path+"/closed", path+"2") }, true},
		"a file is replaced":    {func(path string) error { return os.Rename(path+"/spare", path+"/closed") }, true},
		"a spare file is moved": {func(path string) error { return os.Rename(path+"/spare", path+"/other") }, false},
		"a neighbour comes and goes": {func(path string) error {
			return errors.Join(os.Mkdir(path+"2", 0o700), os.Rename(path+"2", path+"3"), os.Remove(path+"3"))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path, w, _ := watchedFolder(t)
			if err := errors.Join(w.Lost(), c.harm(path)); err != nil {
				t.Fatal(err)
			}
			if err := w.Lost(); errors.Is(err, disk.ErrVanished) != c.lost {
				t.Errorf("Lost gave %v", err)
			}
		})
	}
}

func TestALossBehindALinkIsKnownAtOnce(t *testing.T) {
	relink := func(target string) error { return errors.Join(os.Symlink(target, "new"), os.Rename("new", "data")) }
	for name, harm := range map[string]func() error{
		"the target's parent is moved": func() error { return os.Rename("volume", "other") },
		"the link is deleted":          func() error { return os.Remove("data") },
		"the link is moved":            func() error { return os.Rename("data", "other") },
		"the link leads elsewhere":     func() error { return relink("volume") },
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			t.Chdir(top)
			if err := errors.Join(os.MkdirAll("volume/weir", 0o700), relink("volume/weir")); err != nil {
				t.Fatal(err)
			}
			dir, err := disk.OpenDir(filepath.Join(top, "data"))
			if err != nil {
				t.Fatal(err)
			}
			w, err := disk.Watch(dir, func(string) bool { return true })
			if err != nil {
				t.Fatal(err)
			}
			defer w.Close()
			if err := errors.Join(relink("volume/weir"), w.Lost(), harm()); err != nil {
				t.Fatal(err)
			}
			if err := w.Lost(); !errors.Is(err, disk.ErrVanished) {
				t.Errorf("Lost gave %v", err)
			}
		})
	}
}

func TestOnlyThePresentWayToTheFolderIsWatched(t *testing.T) {
	for name, heardBetween := range map[string]bool{"one step at a time": true, "both steps at once": false} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			t.Chdir(top)
			must := func(errs ...error) {
				t.Helper()
				if err := errors.Join(errs...); err != nil {
					t.Fatal(err)
				}
			}
			must(os.Mkdir("weir", 0o700), os.Mkdir("old", 0o700), os.Mkdir("new", 0o700),
				os.Symlink("../weir", "old/data"), os.Symlink("../weir", "new/data"), os.Symlink("old", "current"))
			dir, err := disk.OpenDir(filepath.Join(top, "current/data"))
			must(err)
			w, err := disk.Watch(dir, func(string) bool { return true })
			must(err)
			defer w.Close()
			must(os.Symlink("new", "next"), os.Rename("next", "current"))
			if heardBetween {
				must(w.Lost())
			}
			must(os.Rename("old", "older"), w.Lost(), os.Rename("new", "newer"))
			if err := w.Lost(); !errors.Is(err, disk.ErrVanished) {
				t.Errorf("after a move on the present way, Lost gave %v", err)
			}
		})
	}
}
