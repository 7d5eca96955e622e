package logstore

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Numbers in names are 16 hexadecimal digits, so that names sort by number.
const (
	segmentPrefix = "log-segment-"
	// unpublishedName is the active segment's name until its first sync, so that
	// a crash never leaves a segment without a durable header and state.
	unpublishedName = "log-next"
	counterPrefix   = "log-counter-"
	firstPrefix     = "log-first-"
	trimmedPrefix   = "log-trimmed-"
	suspectName     = "log-suspect"
	tailCutName     = "log-doubt"
	vouchedName     = "log-vouched"
	asidePrefix     = "log-aside-"

	// maxNumberBits keeps a number from a stray name far from overflow.
	maxNumberBits = 62
)

func numberedName(prefix string, n uint64) string { return fmt.Sprintf("%s%016x", prefix, n) }

func segmentName(sequence uint64) string { return numberedName(segmentPrefix, sequence) }

// numbersIn returns, in order, the numbers of the sorted names that have prefix.
func numbersIn(names []string, prefix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, prefix)
		if !ok {
			continue
		}
		if n, err := strconv.ParseUint(digits, 16, maxNumberBits); err == nil && name == numberedName(prefix, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// numberFile is an empty file whose name holds a number. Changing it is atomic
// and writes no data, and copying an older folder over this one cannot undo it.
type numberFile struct {
	prefix string
	value  uint64
	exists bool
}

// set changes the number. It is durable after the next SyncDir.
func (n *numberFile) set(fs disk.FS, value uint64) error {
	switch {
	case !n.exists:
		f, err := fs.Create(numberedName(n.prefix, value))
		if err != nil {
			return err
		}
		n.value, n.exists = value, true
		return f.Close()
	case value != n.value:
		if err := fs.Rename(numberedName(n.prefix, n.value), numberedName(n.prefix, value)); err != nil {
			return err
		}
		n.value = value
	}
	return nil
}

// takeOver sets the number in another's file, and so needs no new inode.
func (n *numberFile) takeOver(fs disk.FS, other *numberFile, value uint64) error {
	if err := fs.Rename(numberedName(other.prefix, other.value), numberedName(n.prefix, value)); err != nil {
		return err
	}
	n.value, n.exists, other.exists = value, true, false
	return nil
}

func (n *numberFile) remove(fs disk.FS) error {
	if !n.exists {
		return nil
	}
	if err := fs.Remove(numberedName(n.prefix, n.value)); err != nil {
		return err
	}
	n.exists = false
	return nil
}

// adopt takes over the file with the last of the numbers, and removes the others.
func (n *numberFile) adopt(fs disk.FS, numbers []uint64) error {
	for _, value := range numbers {
		if err := n.remove(fs); err != nil {
			return err
		}
		n.value, n.exists = value, true
	}
	return nil
}
