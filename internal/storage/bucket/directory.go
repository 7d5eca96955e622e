package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/storage/disk"
)

// directory is a bucket in a folder. That must exist, so that a volume which is not mounted is an error.
type directory struct {
	path string
	mode fs.FileMode // of its folders
}

// Private is a bucket in a folder, whose objects only their owner can read.
func Private(path string) Bucket { return directory{path, 0o700} }

func (d directory) Put(ctx context.Context, name string, data []byte) error {
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.MkdirAll(path.Dir(name), d.mode); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(d.path, name), data, d.mode&^0o111); err != nil {
		return err
	}
	for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
		if err := atomicfile.SyncName(filepath.Join(d.path, folder)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d directory) Get(ctx context.Context, name string, w io.Writer) error {
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return err
	}
	defer root.Close()
	err = disk.Copy(ctx, disk.Tree{Root: root}, name, w)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", name, ErrNotFound)
	}
	return err
}

func (d directory) First(_ context.Context, folder string, limit int) (names []string, err error) {
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), folder, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == folder && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case entry.IsDir() && name != folder && IsStray(entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || IsStray(entry.Name()):
			return nil
		}
		if names = append(names, name); len(names) == limit {
			return fs.SkipAll
		}
		return nil
	})
	return names, err
}
