// Package atomicfile writes a small file so that it appears whole or not at all, and outlasts a power cut.
package atomicfile

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Write makes or replaces a file.
func Write(path string, contents []byte, mode fs.FileMode) error {
	return write(path, contents, mode, os.Rename)
}

// Create makes a file, and fails with fs.ErrExist if there is one. On a file system without hard links, it is Write.
func Create(path string, contents []byte, mode fs.FileMode) error {
	return write(path, contents, mode, func(draft, path string) error {
		if err := os.Link(draft, path); err == nil || errors.Is(err, fs.ErrExist) {
			return err
		}
		return os.Rename(draft, path)
	})
}

func write(path string, contents []byte, mode fs.FileMode, place func(draft, path string) error) error {
	draft, err := os.CreateTemp(filepath.Dir(path), ".new-*") // which only its owner can read
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(contents)
	if err := cmp.Or(err, draft.Chmod(mode), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := place(draft.Name(), path); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName makes the creation or renaming of a file or a folder durable.
func SyncName(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
