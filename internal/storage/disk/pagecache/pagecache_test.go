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

func TestTheNewestFilesStayAndTheOldestGo(t *testing.T) {
	const cached, files, fileBytes = 16, 40, 1000 * BlockBytes
	cache := make(Cache, cached*fileBytes/BlockBytes)
	for file := range uint64(files) {
		cache.Touch(file, 0, fileBytes)
	}
	for age := range uint64(cached - 2) {
		if cold := cache.Touch(files-1-age, 0, fileBytes); cold > 0 {
			t.Errorf("%d bytes were cold of a file with %d after it, in a cache of %d", cold, age, cached)
		}
	}
	if cold := cache.Touch(files-cached-3, 0, fileBytes); cold != fileBytes {
		t.Errorf("only %d bytes were cold of a file older than the cache", cold)
	}
}
