package backup

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// Folder is a backup of any release: its label and any old files, and its objects.
type Folder struct {
	Files   disk.FS
	Objects bucket.Bucket
}

// FolderAt takes a folder that is open, and its path.
func FolderAt(files disk.FS, path string) Folder { return Folder{files, bucket.Private(path)} }

// Place is a Folder that this process alone writes to.
type Place struct {
	Folder
	// HasReaders reports whether another process may still need the objects of an earlier manifest.
	HasReaders func() bool
	// Delete removes the unwanted objects below a subfolder, and what unfinished writes have left there.
	Delete func(below string, unwanted func(name string) bool) error
}

// PlaceAt is FolderAt for the writer.
func PlaceAt(dir *disk.SharedDir, path string) Place {
	return Place{FolderAt(dir, path), dir.HasReaders, func(below string, unwanted func(string) bool) error {
		root, err := os.OpenRoot(path)
		if err != nil {
			return err
		}
		return errors.Join(deleteBelow(root, below, unwanted, dir.Held), root.Close())
	}}
}

// deleteBelow asks whether the folder is still held after each listing, which so has none of a successor's objects.
func deleteBelow(root *os.Root, folder string, unwanted func(string) bool, held func() error) error {
	entries, err := fs.ReadDir(root.FS(), folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		switch name := path.Join(folder, entry.Name()); {
		case err != nil:
		case entry.IsDir() && bucket.IsStray(entry.Name()): // such as a file server's snapshots
		case entry.IsDir():
			err = deleteBelow(root, name, unwanted, held)
			_ = root.Remove(name) // which fails unless it is empty
		case unwanted(name) || strings.HasPrefix(entry.Name(), ".new-"):
			if err = held(); err == nil {
				err = root.Remove(name)
			}
		}
	}
	return err
}
