package folder

import (
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/storage/logstore"
)

// Broken says why a backup's log ends too early, or has lost a file, if it does.
func (f *Folder) Broken() error {
	if reached, last := f.Snapshot.Checkpoint.GetIndex(), f.Log.Last().Index; reached > last {
		return errors.Join(f.Lost(), fmt.Errorf("the backup once reached entry %d, but now ends at entry %d", reached, last))
	}
	return f.Lost()
}

// lostFile is Broken, but also counts the loss of a newest file that held no entry.
func (f *Folder) lostFile() error {
	if err := f.Broken(); err != nil || f.Log.NewestFile() >= f.Label.NewestFile {
		return err
	}
	return fmt.Errorf("the backup's log once reached file %d, but now ends with file %d", f.Label.NewestFile, f.Log.NewestFile())
}

// Copied reports that the folder's files were copied from another, or that a broken backup has nothing left to show otherwise.
func (f *Folder) Copied() (bool, error) {
	if f.lostFile() == nil || f.Label.Finished.IsZero() {
		return f.found.OnlyMoved, nil
	}
	here, err := logstore.BornHere(f.dir)
	return !here, err
}
