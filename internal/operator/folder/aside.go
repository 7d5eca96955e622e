package folder

import (
	"fmt"
	"io"
	"strings"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// PrintAside names the log files that a start has set aside, which a recovery does not use.
func PrintAside(w io.Writer, dir disk.FS) error {
	files, err := logstore.ReadAside(dir)
	if err != nil || len(files) == 0 {
		return err
	}
	var text strings.Builder
	text.WriteString("A start has set these files aside. The recovery does not use them, and the validator then deletes them.\n")
	for _, file := range files {
		holds := "no records"
		if file.Last.Position > file.Before.Position {
			holds = fmt.Sprintf("positions %d to %d", file.Before.Position+1, file.Last.Position)
		}
		fmt.Fprintf(&text, "  %s was %s, and holds %s\n", file.Name, file.Segment, holds)
	}
	text.WriteString("If they hold records that the log lacks, copy the folder. Then give each its old name, and run this again.\n" +
		"The log will count as damaged at its end, so add --drop-from-damage once the position that it reaches is right.\n\n")
	_, err = io.WriteString(w, text.String())
	return err
}
