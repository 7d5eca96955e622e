package logstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/storage/disk"
)

// ErrStillSuspect reports a folder that a move alone does not explain.
var ErrStillSuspect = errors.New("the folder may have forgotten something")

// suspicion is why a folder may have forgotten something. Open stores it before
// it tidies the signs away.
type suspicion struct {
	Version int `json:"version"`
	// Moved is the one cause that an operator can vouch for.
	Moved bool `json:"moved,omitempty"`
	// Cause is the first other cause that was found, in words.
	Cause string `json:"cause,omitempty"`
	// Counter is the highest counter of which there was any trace.
	Counter uint64 `json:"counter,omitempty"`
}

func (s *suspicion) any() bool { return s.Moved || s.Cause != "" }

func (s *suspicion) add(format string, args ...any) {
	if s.Cause == "" {
		s.Cause = fmt.Sprintf(format, args...)
	}
}

func (s *suspicion) String() string {
	var causes []string
	if s.Cause != "" {
		causes = append(causes, s.Cause)
	}
	if s.Moved {
		causes = append(causes, "the folder was copied, moved or restored: its newest log file has another birth time than it records")
	}
	return strings.Join(causes, "; ")
}

func readSuspicion(folder disk.FS) (suspicion, error) {
	var s suspicion
	data, err := disk.ReadChecked(folder, suspectName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s, nil
	case err != nil && !errors.Is(err, disk.ErrDamaged):
		return s, err
	}
	parsed := err == nil && json.Unmarshal(data, &s) == nil
	if s.Version > formatVersion {
		return s, fmt.Errorf("%s has version %d: %w", suspectName, s.Version, ErrNewerFormat)
	}
	if !parsed || !s.any() {
		s.add("an earlier start found the folder suspect, and its note of why is damaged")
	}
	return s, nil
}

func (s suspicion) write(folder disk.FS) error {
	s.Version = formatVersion
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return disk.WriteChecked(folder, suspectName, data)
}

// ClearSuspect ends a suspicion. The caller must first have taken a new
// identity, by appending and syncing a State with a Local.
func (l *Log) ClearSuspect() error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	l.mu.Lock()
	suspect, renewed, failure := l.suspect, l.renewed, l.failure
	l.mu.Unlock()
	switch {
	case failure != nil:
		return failure
	case !suspect:
		return nil
	case !renewed:
		return errors.New("the log stays suspect until a new local state is synced")
	}
	return l.removeSuspicion()
}

func (l *Log) removeSuspicion() error {
	if err := l.fs.Remove(suspectName); err != nil {
		return err
	}
	l.mu.Lock()
	l.suspect = false
	l.mu.Unlock()
	return l.mustHold(l.fs.SyncDir())
}

// Vouch takes an operator's word that a folder was moved on purpose, and is the
// latest and only copy in use. It answers for the birth time alone: with any
// other cause for suspicion it changes nothing and returns ErrStillSuspect.
func Vouch(folder disk.FS, o Options) error {
	l, found, err := OpenReadOnly(folder, o)
	if err != nil {
		return err
	}
	switch err := l.Close(); {
	case err != nil:
		return err
	case found.Fresh:
		return errors.New("the folder holds no log to vouch for")
	case found.Suspect != "" && !found.OnlyMoved:
		return fmt.Errorf("%w: %s", ErrStillSuspect, found.Suspect)
	}
	// Open starts a segment that records its true birth time.
	if l, _, err = Open(folder, o); err != nil {
		return err
	}
	// The note goes first, so that no interruption leaves a copy that votes and does not know that it is one.
	if err = l.raise(vouchedName); err == nil && found.OnlyMoved {
		err = l.removeSuspicion()
	}
	return errors.Join(err, l.Close())
}

// Vouched reports whether Vouch has answered for the folder since the last ClearVouched.
func (l *Log) Vouched() (bool, error) {
	names, err := l.fs.List()
	return slices.Contains(names, vouchedName), err
}

// ClearVouched follows the proof of the folder.
func (l *Log) ClearVouched() error { return l.lower(vouchedName) }

// DropAside deletes the files that Open set aside as unusable.
func (l *Log) DropAside() error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	names, err := l.fs.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix) {
			err = errors.Join(err, l.fs.Remove(name))
		}
	}
	return err
}
