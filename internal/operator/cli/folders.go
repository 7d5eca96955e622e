package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
)

// checkFolderFlags checks the name in every flag that the help says takes a folder.
func checkFolderFlags(cmd *cobra.Command) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if takes, _ := pflag.UnquoteUsage(flag); takes == "folder" && flag.Value.String() != flag.DefValue {
			if bad := config.CheckFolder(flag.Value.String()); bad != nil {
				err = Usagef("--%s: %w", flag.Name, bad)
			}
		}
	})
	return err
}

// MakeFolder locks a folder for writing, after making it if it is missing.
func MakeFolder(path string) (*disk.Dir, error) {
	if err := config.CheckFolder(path); err != nil {
		return nil, Usage(err)
	}
	return explainLock(disk.OpenDir(path))
}

// ShareFolder is MakeFolder for a writer that readers do not hinder.
func ShareFolder(path string) (*disk.SharedDir, error) {
	if err := config.CheckFolder(path); err != nil {
		return nil, Usage(err)
	}
	return explainLock(disk.OpenDirBesideReaders(path))
}

// OpenFolder locks a folder for writing, and never makes one.
func OpenFolder(path string) (*disk.Dir, error) {
	if err := checkExists(path); err != nil {
		return nil, err
	}
	return explainLock(disk.OpenDir(path))
}

// ReadFolder opens a folder that may be read-only, beside any other readers.
func ReadFolder(path string) (*disk.Dir, error) {
	if err := checkExists(path); err != nil {
		return nil, err
	}
	dir, err := disk.OpenDirToRead(path)
	if errors.Is(err, disk.ErrLocked) { // a backup may just be looking for readers
		time.Sleep(100 * time.Millisecond)
		dir, err = disk.OpenDirToRead(path)
	}
	return explainLock(dir, err)
}

func checkExists(path string) error {
	_, err := os.Stat(path)
	return Usage(cmp.Or(config.CheckFolder(path), err))
}

func explainLock[T any](dir *T, err error) (*T, error) {
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the validator that is using it, or wait for the command that is", err)
	}
	return dir, err
}

// WithProgress shows how a long job is going.
func WithProgress[T any](w io.Writer, job func(*folder.Progress) (T, error)) (T, error) {
	var progress folder.Progress
	defer Progress(w, progress.String)()
	return job(&progress)
}

// PrintLosses names what a salvage could not save.
func PrintLosses(w io.Writer, r *folder.Recovery) error {
	s := r.Salvaged
	if s == nil {
		return nil
	}
	var text strings.Builder
	if s.LostBefore > 0 {
		fmt.Fprintf(&text, "Lost        records before position %d, which now read as trimmed\n", s.LostBefore)
	}
	forgotten := s.LostEnd > 0
	for _, loss := range s.Losses {
		if loss.Through.Position > loss.After.Position {
			forgotten = true
			fmt.Fprintf(&text, "Lost        positions %d to %d, which now hold voids of the gateway %s\n", loss.After.Position+1, loss.Through.Position, s.StandIn)
		}
	}
	if s.LostEnd > 0 {
		fmt.Fprintf(&text, "Lost        the last %d entries, with any records after position %d\n", s.LostEnd, r.End.Position)
	}
	for _, gap := range s.LostIDs {
		verdict := "a UUIDv7 that may be one of them gets too_old"
		if !gap.DatesKnown {
			verdict = "their times are lost too, so any that was dated ahead could commit twice"
		}
		fmt.Fprintf(&text, "Lost        the IDs of the trimmed positions %d to %d; %s\n", gap.First, gap.Last, verdict)
		fmt.Fprintf(&text, "Barred      UUIDv7s dated through %s, even those that never committed\n", gap.Through.UTC().Format(time.RFC3339Nano))
		for span := range slices.Chunk(gap.Later, 2) {
			fmt.Fprintf(&text, "Barred      those dated from %s through %s, unless their gateway is added later\n", api.FormatTime(time.UnixMilli(span[0])), api.FormatTime(time.UnixMilli(span[1])))
		}
	}
	for span := range slices.Chunk(s.Unbarred, 2) {
		fmt.Fprintf(&text, "Not barred  those dated from %s through %s, so a lost one could commit twice\n", api.FormatTime(time.UnixMilli(span[0])), api.FormatTime(time.UnixMilli(span[1])))
	}
	if text.Len() == 0 {
		text.WriteString("Lost        nothing\n")
	}
	if forgotten {
		text.WriteString("A lost record that was not trimmed is undone, so its write commits at the end of the log when it is sent again.\n")
	}
	if r.KeptThrough < r.End.Position {
		fmt.Fprintf(&text, "Order is broken: the records after position %d, through %d, may depend on lost ones.\n"+
			"A lost write that is sent again lands after them all, even if it was ordered: a refund can stand before its charge.\n"+
			"Check those records against their gateways before you act on them.\n", r.KeptThrough, r.End.Position)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// PrintEpoch lists who and what is let in when the new epoch begins.
func PrintEpoch(w io.Writer, r *folder.Recovery) error {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThe log is unchanged through position %d. Gateways must send again, and readers undo, all that came later.\n", r.KeptThrough)
	if r.BarredThrough > 0 {
		fmt.Fprintf(&text, "The writes that were at positions %d to %d may get too_old. Send those under new IDs, once readers have undone them.\n", r.KeptThrough+1, r.BarredThrough)
	}
	fmt.Fprintf(&text, "Epoch %d begins after position %d, with these:\n", r.Cluster.Epoch, r.End.Position)
	for _, m := range r.Cluster.Roster.Members {
		kind := "Validator"
		if m.Replica {
			kind = "Replica"
		}
		fmt.Fprintf(&text, "%-11s %s at %s\n", kind, m.Name, m.Address)
	}
	live, revoked := r.Gateways()
	fmt.Fprintf(&text, "%-11s %d with live keys, %d revoked\n", "Gateways", live, revoked)
	_, err := io.WriteString(w, printableLines(text.String()))
	return err
}

const (
	tokensDropped = "Every old token is gone. Put the new admin token in your profile now, since it cannot be shown again, and add others for readers.\n" +
		"Repeat any later removal of a validator.\n"
	keysSuspended = "No gateway can write until you run `weir gateway confirm` with the present list of keys.\n"
)

// PrintToken prints a new epoch's admin token, if there is one.
func PrintToken(w io.Writer, token string) (err error) {
	if token != "" {
		_, err = fmt.Fprintf(w, "%-11s %s\n", "Token", token)
	}
	return err
}

// PrintNextSteps tells the operator how to grow a cluster from the recovered folder. The token is empty if the operator has it.
func PrintNextSteps(w io.Writer, r *folder.Recovery, token string) error {
	if err := PrintEpoch(w, r); err != nil {
		return err
	}
	var name string
	var others []string
	for _, m := range r.Cluster.Roster.Members {
		if m.Voter != 0 {
			name = m.Name
		} else {
			others = append(others, m.Name)
		}
	}
	if err := PrintToken(w, token); err != nil {
		return err
	}
	var text strings.Builder
	text.WriteString("\n" + tokensDropped)
	fmt.Fprintf(&text, "Start %s.\n", name)
	if len(others) > 0 {
		fmt.Fprintf(&text, "Start %s, each with an empty data folder. Writes are refused until %d validators vote, or those that are gone have been removed.\n",
			strings.Join(others, ", "), state.Copies(r.Cluster, r.Cluster.Roster, nil))
		fmt.Fprintf(&text, "If any of them stays away, first add `join_epoch: %d` to the configurations of the rest.\n", r.Cluster.Epoch)
		if dropped := r.Cluster.Dropped; len(dropped) > 0 {
			fmt.Fprintf(&text, "Take %s out of each `peers` too, or they will wait to hear from that.\n", strings.Join(dropped, ", "))
		}
	}
	if r.Cluster.KeysSuspended {
		text.WriteString(keysSuspended)
	}
	if a := r.Cluster.Archive; a != nil {
		fmt.Fprintf(&text, "The validators will go on archiving in %s.\n", a.Location)
	} else {
		text.WriteString("This log has no archive. If one was set later, run `weir archive set` again.\n")
	}
	text.WriteString("Clients stop at the new epoch until they accept it. Backups need a new folder.\n")
	_, err := io.WriteString(w, printableLines(text.String()))
	return err
}
