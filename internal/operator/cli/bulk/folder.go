package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

// StateDir returns the folder for the notes of unfinished runs.
func StateDir() string {
	home, _ := os.UserHomeDir() // without one, the current folder serves
	base := cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state"))
	return cmp.Or(os.Getenv("WEIR_STATE_DIR"), filepath.Join(base, "weir"))
}

// folder holds the notes of one gateway's runs on one log.
type folder string

func (j *Job) folder() folder {
	return folder(filepath.Join(j.StateDir, j.Log.String()+"-"+j.GatewayName))
}

// create also syncs the folders above, or a power cut could take the notes with it.
func (f folder) create() error {
	if _, err := os.Stat(string(f)); err == nil {
		return nil
	}
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	parent := filepath.Dir(string(f))
	return errors.Join(syncDir(parent), syncDir(filepath.Dir(parent)))
}

func (f folder) lockPath() string {
	return filepath.Join(filepath.Dir(string(f)), "lock-"+filepath.Base(string(f)))
}

// leastLockWait outlasts the turn of a process that is running.
const leastLockWait = 5 * time.Second

// lockError ends a wait for the folder's lock, and is no fault of the folder.
type lockError struct{ error }

func (e lockError) Unwrap() error { return e.error }

// alone runs do while no other process is trying the locks of the notes. One that
// is only looking would otherwise make an unfinished run seem to be still going.
// It gives up after a time, since a process may be suspended while it holds the lock.
func (f folder) alone(ctx context.Context, patience time.Duration, do func() error) error {
	patience = max(patience, leastLockWait)
	deadline := time.Now().Add(patience)
	// Only the lock of a regular file reaches other hosts. Release 0.3.0 takes only that of the folder.
	for _, lock := range []struct {
		path  string
		flags int
	}{{string(f), os.O_RDONLY}, {f.lockPath(), os.O_RDWR | os.O_CREATE}} {
		file, err := os.OpenFile(lock.path, lock.flags, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		for err = tryLock(file); errors.Is(err, syscall.EWOULDBLOCK); err = tryLock(file) {
			if time.Now().After(deadline) {
				return lockError{cli.WithCode(cli.ExitTryLater, fmt.Errorf("another `weir write` has held the lock of %s for %v; "+
					"if it is suspended, let it go on or end it", lock.path, patience))}
			}
			if pause.For(ctx, time.Millisecond); ctx.Err() != nil {
				return lockError{context.Cause(ctx)}
			}
		}
		if err != nil {
			return err
		}
	}
	return do()
}

// unfinished returns the notes of the runs that are not yet known, whether they have
// stopped or are still going. The caller is alone in the folder.
func (f folder) unfinished(known map[string]bool) (notes []*note, err error) {
	files, err := os.ReadDir(string(f))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if run, ok := strings.CutSuffix(file.Name(), noteSuffix); !ok || known[run] {
			continue
		}
		path := filepath.Join(string(f), file.Name())
		n, err := lockNote(path)
		if err == nil {
			n.file.Close()
			n.file = nil
		} else if errors.Is(err, errTaken) {
			if n, err = readNote(path); err == nil {
				n.going = true
			}
		}
		if err == nil {
			notes = append(notes, n)
		} else if !errors.Is(err, fs.ErrNotExist) { // which means that it has just finished
			return nil, err
		}
	}
	return notes, nil
}

// claim takes up an unfinished run, with whatever has been added to it meanwhile.
func (f folder) claim(ctx context.Context, patience time.Duration, run api.ID) (n *note, err error) {
	err = f.alone(ctx, patience, func() (err error) {
		n, err = lockNote(filepath.Join(string(f), run.String()+noteSuffix))
		return err
	})
	if errors.Is(err, errTaken) || errors.Is(err, fs.ErrNotExist) {
		return nil, cli.Usagef("this gateway has no unfinished run %s here: it %w", run, errTaken)
	}
	return n, err
}

var errTaken = errors.New("has finished, or is still going")

func lockNote(path string) (n *note, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		// It is read by its name, since its run may have removed it before the lock.
		if err = tryLock(file); err == nil {
			n, err = readNote(path)
		}
		if err == nil {
			n.file = file
			return n, nil
		}
		file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errTaken
	}
	return nil, err
}

// MayRepeat reports whether an earlier run may have sent the job's writes. It does
// not need the job's Log.
func (j *Job) MayRepeat() bool {
	anyLog := strings.Repeat("?", len(j.Log.String()))
	notes, _ := fs.Glob(os.DirFS(j.StateDir), anyLog+"-"+j.GatewayName+"/*"+noteSuffix) // only a bad pattern fails
	return j.OwnIDs() || len(notes) > 0
}

// Forget drops an unfinished run. What it wrote stays in the log.
func (j *Job) Forget(ctx context.Context, run api.ID) error {
	n, err := j.folder().claim(ctx, j.Patience, run)
	if err != nil {
		return err
	}
	return n.forget()
}

// checkOldNotes stops an input that begins like that of a run which release 0.1.0
// left unfinished. Such a note's name is all that says what the run sent.
func (j *Job) checkOldNotes(firstPayload []byte) error {
	sum := sha256.Sum256(api.AppendSigned(nil, j.Log, j.GatewayName, api.ID{}, firstPayload))
	files, err := os.ReadDir(j.StateDir)
	for _, file := range files {
		if rest, ok := strings.CutPrefix(file.Name(), hex.EncodeToString(sum[:16])+"-"); ok {
			return cli.Usagef("%s begins like the input of a run that release 0.1.0 left unfinished.\n"+
				"If it is the same, finish that run with --id %s\nEither way, then delete %s",
				j.InputName, strings.TrimSuffix(rest, ".json"), filepath.Join(j.StateDir, file.Name()))
		}
	}
	return err
}

func cannotKeepNotes(err error) error {
	if err == nil || errors.Is(err, errTaken) || errors.As(err, new(lockError)) {
		return err
	}
	return fmt.Errorf("cannot keep the note that makes a rerun safe: %w\n"+
		"Set $WEIR_STATE_DIR to a folder that you can write to, or choose the first ID with --id", err)
}
