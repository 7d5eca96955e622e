// Package backuptest keeps a backup on a disk that has no subfolders, so that tests can fill it or cut its power.
package backuptest

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// Slash stands for one in the names of files.
const Slash = "+"

// On returns the backup on a disk.
func On(d disk.FS) backup.Place {
	return backup.Place{Folder: backup.Folder{Files: d, Objects: flat{d}}, HasReaders: func() bool { return false }, Delete: flat{d}.delete}
}

// Sizes give a small backup lists of several heights, and write one object at a time.
func Sizes(objectBytes int) archive.Sizes {
	return archive.Sizes{ObjectBytes: objectBytes, AtOnce: 1, Round: 8, Loose: 3, List: 6}
}

type flat struct{ disk.FS }

func fileOf(name string) string { return strings.ReplaceAll(name, "/", Slash) }
func nameOf(file string) string { return strings.ReplaceAll(file, Slash, "/") }

func (d flat) Put(_ context.Context, name string, data []byte) error {
	draft := fileOf(name) + disk.TempSuffix
	f, err := d.Create(draft)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(d.Rename(draft, fileOf(name)), d.SyncDir())
}

func (d flat) Get(ctx context.Context, name string, w io.Writer) error {
	err := disk.Copy(ctx, d, fileOf(name), w)
	if errors.Is(err, fs.ErrNotExist) {
		return bucket.ErrNotFound
	}
	return err
}

func (d flat) First(_ context.Context, folder string, limit int) (names []string, err error) {
	files, err := d.List()
	for _, file := range files {
		if name := nameOf(file); strings.HasPrefix(name, folder+"/") && !strings.HasSuffix(name, disk.TempSuffix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), limit)], err
}

func (d flat) delete(below string, unwanted func(string) bool) error {
	return disk.RemoveMatching(d, func(file string) bool {
		name := nameOf(file)
		return strings.HasPrefix(name, below+"/") && (unwanted(name) || strings.HasSuffix(name, disk.TempSuffix))
	})
}
