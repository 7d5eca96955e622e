package folder

import (
	"errors"
	"fmt"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
)

const sparePrefix = "spare-"

// spare is the part of a backup's folder that holds second copies of its label and
// state. They are small, and without them no record could be restored.
type spare struct{ disk.FS }

func (s spare) Create(name string) (disk.File, error) { return s.FS.Create(sparePrefix + name) }
func (s spare) Open(name string) (disk.File, error)   { return s.FS.Open(sparePrefix + name) }
func (s spare) Remove(name string) error              { return s.FS.Remove(sparePrefix + name) }
func (s spare) Rename(from, to string) error          { return s.FS.Rename(sparePrefix+from, sparePrefix+to) }

func (s spare) OpenUncached(name string) (disk.File, error) {
	return s.FS.OpenUncached(sparePrefix + name)
}

func (s spare) List() (own []string, err error) {
	names, err := s.FS.List()
	for _, name := range names {
		if rest, ok := strings.CutPrefix(name, sparePrefix); ok {
			own = append(own, rest)
		}
	}
	return own, err
}

// copiesIn lists where a folder of this kind keeps its label and state, the first choice first.
func (k Kind) copiesIn(dir disk.FS) []disk.FS {
	if k == Backup {
		return []disk.FS{dir, spare{dir}}
	}
	return []disk.FS{dir}
}

// loadState takes the first whole copy of the state.
func (f *Folder) loadState() error {
	for i, place := range f.Label.Kind.copiesIn(f.dir) {
		snapshot, err := state.Load(place)
		if err != nil && !errors.Is(err, state.ErrNoCheckpoint) {
			return err
		}
		if f.saved = append(f.saved, snapshot); i == 0 {
			f.noState = err
		}
		if f.Snapshot.Checkpoint == nil {
			f.Snapshot = snapshot
		}
	}
	return nil
}

// CheckLabels fails if a backup has only one good copy of its label.
func CheckLabels(dir disk.FS) error {
	for _, place := range Backup.copiesIn(dir) {
		if _, err := disk.ReadChecked(place, LabelFile); err != nil {
			return fmt.Errorf("one copy of the label cannot be read: %w", err)
		}
	}
	return nil
}

// checkCopies fails if a backup has only one good copy of its label or state.
func (f *Folder) checkCopies() error {
	if f.Label.ID == (api.ID{}) { // release 0.1.0 kept one
		return nil
	}
	failures := []error{CheckLabels(f.dir)}
	if f.saved[1].Checkpoint == nil {
		failures = append(failures, errors.New("the spare copy of the checkpoint or the gateways cannot be read"))
	}
	return errors.Join(failures...)
}

// SaveSnapshot durably replaces the folder's state. That mends a damaged copy too.
func (f *Folder) SaveSnapshot(snapshot state.Snapshot) error {
	for i, place := range f.Label.Kind.copiesIn(f.dir) {
		if err := snapshot.Save(place, f.saved[i]); err != nil {
			return err
		}
		f.saved[i] = snapshot
	}
	f.Snapshot, f.noState = snapshot, nil
	return nil
}
