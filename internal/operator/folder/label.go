package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	labelFile   = "folder-label"
	labelFormat = 1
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
	// Finished is when a backup last caught up. It is zero until one has.
	Finished time.Time `json:"finished,omitzero"`
	// First is a position from which a backup holds every record, whatever it has pruned.
	// Releases before 0.3.0 gave none.
	First uint64 `json:"first,omitempty"`
	// IDsBefore is the first position whose ID a backup's last finished run had not saved.
	// Releases through 0.3.0 gave none.
	IDsBefore uint64 `json:"ids_before,omitempty"`
	// NewestFile is the number of the last file of the log that a backup's last finished run left.
	NewestFile uint64 `json:"newest_file,omitempty"`
	// FileEnds is the last entry of each file before that one, back to the first that the cluster could still replace.
	FileEnds []uint64 `json:"file_ends,omitempty"`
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
	Extra  bool   `json:"extra,omitempty"`
	Checks Checks `json:"checks,omitzero"`
}

// readLabel returns the zero Label for a folder that has none.
func readLabel(dir disk.FS) (label Label, err error) {
	data, err := disk.ReadChecked(dir, labelFile)
	if err != nil {
		if second, spareErr := disk.ReadChecked(spare{dir}, labelFile); spareErr == nil {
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
	if label.Format != labelFormat {
		return label, fmt.Errorf("the folder's label has format %d, and this release reads format %d", label.Format, labelFormat)
	}
	return label, nil
}

// Write durably labels a folder.
func (l Label) Write(dir disk.FS) error {
	l.Format = labelFormat
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	for _, place := range l.Kind.copiesIn(dir) {
		if err := disk.WriteChecked(place, labelFile, data); err != nil {
			return err
		}
	}
	return nil
}

func removeLabel(dir disk.FS) error {
	if err := dir.Remove(labelFile); err != nil {
		return err
	}
	return dir.SyncDir()
}

// CheckServable fails for a folder that a validator must not take for its own.
func CheckServable(dir disk.FS) error {
	label, err := readLabel(dir)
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

// IsEmpty reports whether a folder has no file, but for a label that was never finished.
func IsEmpty(dir disk.FS) (bool, error) {
	names, err := dir.List()
	return len(names) == 0 || len(names) == 1 && names[0] == labelFile+disk.TempSuffix, err
}
