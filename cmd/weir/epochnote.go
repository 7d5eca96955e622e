package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/weirlog/weir/internal/base/atomicfile"
)

// An epoch is the time, and a backup knows nothing of the epochs that were begun from it. So the last one is
// noted beside the configuration, where it outlasts the data folder, and beside the backup, where other hosts find it.

func (o *offline) epochNotes() []string {
	notes := []string{o.config.Path + ".epoch"}
	if o.backup != "" {
		notes = append(notes, o.backup+".epoch")
	}
	return notes
}

// notedEpoch is zero if none has been begun with this configuration or from this backup.
func (o *offline) notedEpoch() (highest uint64, err error) {
	for _, note := range o.epochNotes() {
		text, err := os.ReadFile(note)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return 0, err
		}
		epoch, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 53)
		if err != nil {
			return 0, fmt.Errorf("%s should hold the last epoch that was begun here; delete it, and give --epoch-above: %w", note, err)
		}
		highest = max(highest, epoch)
	}
	return highest, nil
}

// noteEpoch only warns, since either may lie on a read-only mount.
func (o *offline) noteEpoch(warnings io.Writer, epoch uint64) {
	for _, note := range o.epochNotes() {
		if err := atomicfile.Write(note, fmt.Appendln(nil, epoch), 0o644); err != nil {
			fmt.Fprintf(warnings, "The epoch could not be noted (%v). Give any later restore or recovery --epoch-above %d.\n", err, epoch)
		}
	}
}
