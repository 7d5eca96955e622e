package timeindex

import (
	"math"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestALargeFileIsWrittenInStepsAsLaterRecordsAreIndexed(t *testing.T) {
	const block, whole = 256, 256 * 256
	folder, log := memdisk.New(), randomWriters(2*whole, 1_000_000)
	x, next := New(folder, log, block), uint64(1)
	x.ExpectTrims(true)
	fillThrough := func(last uint64) (saved bool) {
		for next <= last {
			var err error
			if next, err = x.Fill(next, next+block-1, math.MaxInt); err != nil {
				t.Fatal(err)
			}
		}
		_, err := New(folder, log, block).read(0)
		return err == nil
	}
	if fillThrough(whole) {
		t.Error("a file of a quarter of a megabyte was written at once")
	}
	if !fillThrough(whole + 10*block) {
		t.Error("ten steps did not finish it")
	}
}
