package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// LabelFile is the label's name.
	LabelFile   = "folder-label"
	labelFormat = 1
	// ObjectsFormat marks a backup that holds an archive's objects, and not the files of a data folder.
	ObjectsFormat = 2
)

// Kind is what a folder is for.
type Kind string

// The kinds. Only a validator's own folder has no label.
const (
	Validator  Kind = ""
	Backup     Kind = "backup"
	Restoring  Kind = "restoring"
	Recovering Kind = "recovering"
)

// Label marks a folder that no validator may run on.
type Label struct {
	Format int       `json:"format"`
	Kind   Kind      `json:"kind"`
	LogID  api.LogID `json:"log_id"`
	Epoch  uint64    `json:"epoch"`
	// Finished is when the last run that caught up took the log's end. It is zero until one has.
	Finished time.Time `json:"finished,omitzero"`
	// First is a position from which a backup holds every record, whatever it has pruned.
	// Releases before 0.3.0 gave none.
	First uint64 `json:"first,omitempty"`
	// IDsBefore is the first position whose ID a backup's last finished run had not saved.
	// Releases through 0.3.0 gave none.
	IDsBefore uint64 `json:"ids_before,omitempty"`
	// NewestFile is the number of the last file of the log that a backup's last finished run left.
	NewestFile uint64 `json:"newest_file,omitempty"`
	// Committed is how far the log was known to be committed when its forced recovery
	// began. The recovery then commits all of it, so a second attempt could not tell.
	Committed uint64 `json:"committed,omitempty"`
	// Through is the last entry of the backup that is being restored.
	Through uint64 `json:"through,omitempty"`
	// Salvaged says that a salvage has been tried in the folder that is being restored.
	Salvaged bool `json:"salvaged,omitempty"`

	// ID tells a backup from any other of the same log. Release 0.1.0 gave none.
	ID api.ID `json:"id,omitzero"`
	// Extra marks a backup that was begun when its log already had one. It
	// matters only while the log does not name the backup that retention follows.
	Extra bool `json:"extra,omitempty"`

	// Manifest is the last that can be restored, and Draft is any later one.
	Manifest string `json:"manifest,omitempty"`
	Draft    string `json:"draft,omitempty"`
	// Born is when a file of this folder was created, in nanoseconds since 1970. No copy of it has that time.
	Born   int64        `json:"born,omitempty"`
	Checks archive.Laps `json:"checks,omitzero"`
	// Added is the bytes by which the last run grew the backup.
	Added int64 `json:"added,omitempty"`
	// OldFiles says that the files of an earlier release have been converted, and are still to be deleted.
	OldFiles bool `json:"old_files,omitempty"`
}

// ReadLabel returns the zero Label for a folder that has none.
func ReadLabel(dir disk.FS) (label Label, err error) {
	data, err := disk.ReadChecked(dir, LabelFile)
	if err != nil {
		if second, spareErr := disk.ReadChecked(spare{dir}, LabelFile); spareErr == nil {
			data, err = second, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return label, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &label)
	}
	if err != nil {
		return label, fmt.Errorf("reading the folder's label: %w", err)
	}
	if label.Format != labelFormat && label.Format != ObjectsFormat {
		return label, fmt.Errorf("the folder's label has format %d, and this release reads format %d", label.Format, ObjectsFormat)
	}
	return label, nil
}

// Write durably labels a folder.
func (l Label) Write(dir disk.FS) error {
	l.Format = max(l.Format, labelFormat)
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	for _, place := range l.Kind.copiesIn(dir) {
		if err := disk.WriteChecked(place, LabelFile, data); err != nil {
			return err
		}
	}
	return nil
}

func removeLabel(dir disk.FS) error {
	if err := dir.Remove(LabelFile); err != nil {
		return err
	}
	return dir.SyncDir()
}

// CheckServable fails for a folder that a validator must not take for its own.
func CheckServable(dir disk.FS) error {
	label, err := ReadLabel(dir)
	if err != nil {
		return err
	}
	return label.Kind.unfit()
}

func (k Kind) unfit() error {
	switch k {
	case Validator:
		return nil
	case Backup:
		return errors.New("the data folder is a backup; `weir restore` makes a validator's folder from it")
	case Restoring:
		return errors.New("a restore into the data folder was interrupted; run `weir restore` again")
	}
	return errors.New("a forced recovery of the data folder was interrupted; run `weir recover` again")
}
