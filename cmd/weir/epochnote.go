package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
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

// leastKept is a note's second line: of the recoveries that the noted epoch lists, the one that kept the least.
type leastKept struct {
	LogID api.LogID `json:"log_id"`
	api.Recovery
}

// readEpochNotes tells a founder what has been begun with this configuration or from this backup.
func (o *offline) readEpochNotes(founder *folder.Founder) error {
	founder.Earlier = map[api.LogID][]api.Recovery{}
	for _, note := range o.epochNotes() {
		text, err := os.ReadFile(note)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		first, second, hasSecond := strings.Cut(strings.TrimSpace(string(text)), "\n")
		epoch, err := strconv.ParseUint(first, 10, 53)
		if err == nil && hasSecond {
			var least leastKept
			err = json.Unmarshal([]byte(second), &least)
			founder.Earlier[least.LogID] = append(founder.Earlier[least.LogID], least.Recovery)
		}
		if err != nil {
			return fmt.Errorf("%s should hold the last epoch that was begun here; delete it, and give --epoch-above: %w", note, err)
		}
		founder.EpochAbove = max(founder.EpochAbove, epoch)
	}
	return nil
}

// noteEpoch only warns, since either may lie on a read-only mount.
func (o *offline) noteEpoch(warnings io.Writer, begun *wire.Cluster) {
	r := slices.MinFunc(begun.Recoveries, func(a, b *wire.Recovery) int { return cmp.Compare(a.KeptThrough, b.KeptThrough) })
	least := leastKept{api.LogID(begun.LogId), api.Recovery{Epoch: r.Epoch, FromEpoch: r.FromEpoch, KeptThrough: r.KeptThrough}}
	second, _ := json.Marshal(least) // it holds only an ID and numbers
	for _, note := range o.epochNotes() {
		if err := atomicfile.Write(note, fmt.Appendf(nil, "%d\n%s\n", begun.Epoch, second), 0o644); err != nil {
			fmt.Fprintf(warnings, "The epoch could not be noted (%v). Give any later restore or recovery --epoch-above %d.\n", err, begun.Epoch)
		}
	}
}
