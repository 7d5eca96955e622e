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

// An epoch is the time, and a backup knows nothing of the epochs that were begun from it. So the
// last one is noted beside the configuration, where it outlasts the data folder.

func (o *offline) epochNote() string { return o.config.Path + ".epoch" }

// notedEpoch is zero if none has been begun with this configuration.
func (o *offline) notedEpoch() (uint64, error) {
	text, err := os.ReadFile(o.epochNote())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	epoch, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 53)
	if err != nil {
		return 0, fmt.Errorf("%s should hold the last epoch that was begun here; delete it, and give --epoch-above: %w", o.epochNote(), err)
	}
	return epoch, nil
}

// noteEpoch only warns, since a configuration may lie on a read-only mount.
func (o *offline) noteEpoch(warnings io.Writer, epoch uint64) {
	if err := atomicfile.Write(o.epochNote(), fmt.Appendln(nil, epoch), 0o644); err != nil {
		fmt.Fprintf(warnings, "The epoch could not be noted (%v). Give any later restore or recovery --epoch-above %d.\n", err, epoch)
	}
}
