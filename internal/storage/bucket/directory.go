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
	"strings"

	"github.com/weirlog/weir/internal/base/atomicfile"
)

// directory is a bucket in a folder. That must exist, so that a volume which is not mounted is an error.
type directory string

func (d directory) Put(ctx context.Context, name string, data []byte) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.MkdirAll(path.Dir(name), 0o750); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(string(d), name), data, 0o640); err != nil {
		return err
	}
	for name != "." {
		name = path.Dir(name)
		folder, err := root.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(folder.Sync(), folder.Close()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d directory) Get(ctx context.Context, name string, w io.Writer) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	file, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", name, ErrNotFound)
	} else if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return errors.Join(err, ctx.Err())
}

func (d directory) First(_ context.Context, folder string, limit int) (names []string, err error) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), folder, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == folder && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "."): // a dot marks an unfinished Put
			return err
		}
		if names = append(names, name); len(names) == limit {
			return fs.SkipAll
		}
		return nil
	})
	return names, err
}
