package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

// OpenFolder locks a folder, and never makes one.
func OpenFolder(path string) (*disk.Dir, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, Usage(err)
	}
	dir, err := disk.OpenDir(path)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the validator or the backup that is using it", err)
	}
	return dir, err
}

// WithProgress shows how a long job is going.
func WithProgress[T any](w io.Writer, job func(*folder.Progress) (T, error)) (T, error) {
	var progress folder.Progress
	defer Progress(w, progress.String)()
	return job(&progress)
}

// PrintNextSteps tells the operator how to grow a cluster from the recovered folder.
func PrintNextSteps(w io.Writer, name string, r *folder.Recovery) error {
	var others []string
	for _, m := range r.Cluster.Roster.Members {
		if m.Name != name {
			others = append(others, m.Name)
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\nEpoch %d begins after position %d.\n", r.Cluster.Epoch, r.End.Position)
	if r.AddsToken {
		text.WriteString("The configuration's founding token is now an admin token, named \"recovery\".\n")
	}
	fmt.Fprintf(&text, "Start %s.\n", name)
	if len(others) > 0 {
		fmt.Fprintf(&text, "Start %s, each with an empty data folder. Writes are refused until a majority has joined.\n", strings.Join(others, ", "))
	}
	text.WriteString("Clients stop at the new epoch until they accept it. Backups need a new folder.\n")
	_, err := io.WriteString(w, printableLines(text.String()))
	return err
}
