package sim

import (
	"time"

	"github.com/weirlog/weir/internal/storage/disk/pagecache"
)

// cachedBlocks is the size of a machine's page cache, which a power cut empties.
const cachedBlocks = 1024

// ReadAt keeps the drive busy for the blocks that are not in the page cache. It
// does not wait itself, since its caller may hold a mutex that other tasks need.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.p.readThroughSpell(f.File, data, offset)
	if p, cold := f.p, f.cache(offset, n); cold > 0 && !p.plan.cachesAll {
		p.reach("cold read")
		d := &p.drive
		d.busyUntil = max(d.busyUntil, p.now) + time.Duration(cold)*time.Second/time.Duration(p.plan.bytesPerSecond)
		d.readUntil = d.busyUntil
	}
	return n, err
}

func (f *file) cache(offset int64, length int) (coldBytes int64) {
	born, _ := f.Born() // a handle that fails has read and written nothing
	return pagecache.Cache(f.p.drive.cached[:]).Touch(uint64(born.Unix()), offset, length)
}

// afterReads runs work now, and then once the drive has served its cold reads.
func (p *process) afterReads(work, then func()) {
	before := p.drive.readUntil
	work()
	if p.drive.readUntil == before {
		then()
		return
	}
	p.at(p.drive.readUntil, func() { p.do(then) })
}
