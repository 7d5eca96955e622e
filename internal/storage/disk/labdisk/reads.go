package labdisk

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/storage/disk/pagecache"
)

// cachedBlocks gives the lab's machine a page cache of 1 GiB.
const cachedBlocks = 1 << 30 / pagecache.BlockBytes

// mappedCache is kept in a file beside the journal, so that it outlives the
// process, as a real page cache does. PowerLoss empties it.
type mappedCache struct {
	pagecache.Cache
	memory []byte
}

// DropCache empties the page cache that goes with a journal. Its process may be running.
func DropCache(journalPath string) error {
	c, err := mapCache(journalPath)
	if err != nil {
		return err
	}
	clear(c.Cache)
	return c.close()
}

func mapCache(journalPath string) (*mappedCache, error) {
	path := journalPath + ".cache"
	memory, err := mapFile(path, 8*cachedBlocks)
	if err != nil {
		return nil, fmt.Errorf("open the lab's page cache %s: %w", path, err)
	}
	return &mappedCache{unsafe.Slice((*uint64)(unsafe.Pointer(&memory[0])), cachedBlocks), memory}, nil
}

func (c *mappedCache) close() error {
	if c == nil {
		return nil
	}
	return unix.Munmap(c.memory)
}

// ReadAt takes the device's time for the blocks that are not in the page cache.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	cold := f.cache(offset, n)
	if f.disk.device.condition.Load().MiBPerSecond > 0 {
		f.disk.cold.Add(cold) // as the kernel does, when it asks the drive
	}
	f.disk.device.transfer(request{read: cold})
	return n, err
}

// ColdBytes counts the bytes read that have taken the device's time.
func (d *Disk) ColdBytes() int64 { return d.cold.Load() }

// cache puts a range of the file in the page cache, and returns how much of it was not there.
func (f *file) cache(offset int64, length int) (coldBytes int64) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.journal.table == nil {
		return 0
	}
	return d.journal.cache.Touch(uint64(f.state.born), offset, length)
}
