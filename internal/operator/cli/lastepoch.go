package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/atomicfile"
)

// A command that writes keeps the epochs that it has met, so that a later run never goes back to a cluster which a restore
// has replaced. The file is beside the profile, which may be shared with a release that would refuse another key.
// Each line has a log and an epoch. Lines are only added, so no run can undo what another has just kept.

// StateDir is the user's own folder for what outlasts a command.
func StateDir() string {
	home, _ := os.UserHomeDir() // without one, the current folder serves
	base := cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state"))
	return cmp.Or(os.Getenv("WEIR_STATE_DIR"), filepath.Join(base, "weir"))
}

func (c *Connection) epochPath() string { return c.profilePath() + ".epoch" }

// spareEpochPath serves if there is no profile, or its folder cannot be written.
func spareEpochPath() string { return filepath.Join(StateDir(), "epochs") }

// LaterEpoch returns the second of two epochs, unless their numbers show that it is the earlier.
func LaterEpoch(first, second uint64) uint64 {
	if api.EpochPrecedes(second, first) {
		return first
	}
	return second
}

// LastEpoch returns zero if no run has met this log in any epoch but its first.
func (c *Connection) LastEpoch() (last uint64, err error) {
	log, err := c.LogID()
	if err != nil {
		return 0, err
	}
	text, err := os.ReadFile(c.epochPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, Usagef("cannot read the last epoch from %s: %v; give --epoch", c.epochPath(), err)
	}
	spare, _ := os.ReadFile(spareEpochPath()) // no run of this user has kept one where it cannot read
	for line := range strings.Lines(string(text) + "\n" + string(spare)) {
		var (
			held  string
			epoch uint64
		)
		// Nothing was sent after a line that a power cut has torn.
		if _, err := fmt.Sscanln(line, &held, &epoch); err == nil && held == log.String() {
			last = LaterEpoch(last, epoch)
		}
	}
	return last, nil
}

// KeepEpoch stores the epoch of a log, for LastEpoch.
func (c *Connection) KeepEpoch(info api.Info) error {
	if last, _ := c.LastEpoch(); info.Epoch == api.FirstEpoch || info.Epoch == last {
		return nil
	}
	line := fmt.Sprintf("\n%s %d\n", info.LogID, info.Epoch)
	err := appendLine(c.epochPath(), line)
	if err == nil {
		return nil
	}
	spareErr := os.MkdirAll(StateDir(), 0o700)
	if spareErr = cmp.Or(spareErr, appendLine(spareEpochPath(), line)); spareErr == nil {
		return nil
	}
	return Usagef("the log is in epoch %d, and a later run could go back to an old cluster, since that cannot be kept: %v; %v. "+
		"Nothing was sent. Add --epoch %[1]d, or name a folder in $WEIR_STATE_DIR", info.Epoch, err, spareErr)
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(line)
	return cmp.Or(err, file.Sync(), file.Close(), atomicfile.SyncName(path))
}
