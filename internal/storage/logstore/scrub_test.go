package logstore

import (
	"math"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

// cachedFile has one bad byte on the drive, which reads meet only once its page has been dropped.
type cachedFile struct {
	disk.File
	bad  int64
	drop func()
}

func (f *cachedFile) DropStalePages(offset, length int64) {
	if offset <= f.bad && f.bad < offset+length {
		f.bad = -1
		f.drop()
	}
}

func TestTheScrubLooksUnderThePageCache(t *testing.T) {
	for number, whole := range blockFixture(t).log.segments {
		for _, offset := range []int64{10, int64(whole.slots[1].offset), whole.slots[len(whole.slots)-1].end() - 1, whole.bytes - 1} {
			f := blockFixture(t)
			s := f.log.segments[number]
			s.file.File = &cachedFile{s.file.File, offset, func() { check(t, f.disk.FlipByte(s.name(), offset, 0xff)) }}
			if check(t, f.log.Scrub(new(uint64), math.MaxInt)); len(f.log.Damaged()) == 0 && !f.log.Flawed() {
				t.Errorf("byte %d of the %d in %s was never read from the drive", offset, s.bytes, s.name())
			}
		}
	}
}
