package pagecache

import "testing"

func TestOnlyBlocksThatAreNotInMemoryAreCold(t *testing.T) {
	cache := make(Cache, 8)
	for _, step := range []struct {
		what       string
		file       uint64
		offset     int64
		length     int
		coldBlocks int64
	}{
		{"two bytes across a boundary", 1, BlockBytes - 1, 2, 2},
		{"the same blocks again", 1, 0, 2 * BlockBytes, 0},
		{"one block further", 1, 0, 2*BlockBytes + 1, 1},
		{"nothing", 1, 100 * BlockBytes, 0, 0},
		{"another file, as large as the cache", 2, 0, 8 * BlockBytes, 8},
		{"what that pushed out", 1, 0, 3 * BlockBytes, 3},
	} {
		if got := cache.Touch(step.file, step.offset, step.length); got != step.coldBlocks*BlockBytes {
			t.Errorf("%s: %d bytes were cold, want %d blocks", step.what, got, step.coldBlocks)
		}
	}
}
