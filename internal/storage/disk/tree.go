package disk

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"time"
)

// treeWitnesses is how many files a Tree lists, however many it holds.
const treeWitnesses = 256

// Tree is the Drive under a folder that has subfolders. Its names are paths with slashes.
type Tree struct{ Root *os.Root }

// Open implements Drive.
func (t Tree) Open(name string) (File, error) {
	f, err := t.Root.Open(name)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// OpenUncached implements Drive.
func (t Tree) OpenUncached(name string) (File, error) {
	return uncached(t.Open(name))
}

// List implements Drive. The largest come first, since a file system may keep small files among what it caches.
func (t Tree) List() (names []string, err error) {
	sizes := map[string]int64{}
	err = fs.WalkDir(t.Root.FS(), ".", func(name string, entry fs.DirEntry, unreadable error) error {
		if unreadable == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				names, sizes[name] = append(names, name), info.Size()
			}
		}
		if len(names) == treeWitnesses {
			return fs.SkipAll
		}
		return nil
	})
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) })
	return names, err
}

// Pause implements Drive.
func (Tree) Pause(length time.Duration) { time.Sleep(length) }
