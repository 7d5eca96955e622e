package timeindex

import "github.com/weirlog/weir/internal/storage/disk"

// Every validator saves a part at the same moment, and its file can take a slow disk a third of a second.
// So it is written in steps as later records are indexed, each a small part of what those took.
const (
	leastStepBytes = 32 << 10
	logBytesToOne  = 24
)

// saving is a file that is being written. If its part leaves memory first, or the process ends, those blocks are read again.
type saving struct {
	number uint64
	write  *disk.CheckedWrite
}

// saveMore writes up to maxBytes of the file that is being written, if any. A failure abandons it.
func (x *Index) saveMore(maxBytes int) error {
	if x.saving.write == nil {
		return nil
	}
	_, err := x.saving.write.Step(x.fs, maxBytes)
	if err != nil {
		x.put(x.saving.number, new(part))
	}
	if err != nil || x.saving.write.Done() {
		x.saving = saving{}
	}
	return err
}
