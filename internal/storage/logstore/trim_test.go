package logstore

import (
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

type noInodes struct{ disk.FS }

func (noInodes) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

func TestATrimIsNotedWithNoRoomForAnEmptyFile(t *testing.T) {
	f := blockFixture(t)
	through := f.log.segments[0].last.Index
	f.log.fs, f.log.trimBelow = noInodes{f.log.fs}, through+1
	check(t, f.log.TrimAndNote(through))
	f.disk.PowerLoss(f.rng)
	if found := f.reopen(); f.log.Base().Index != through || found.Trimmed != through {
		t.Errorf("the log starts after %d, with a note of a trim through %d; want %d", f.log.Base().Index, found.Trimmed, through)
	}
}
