package memdisk

import (
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// TearBytes is the unit in which writes are lost. It is smaller than any real
// sector, so that small tests meet every kind of tear.
const TearBytes = 64

// span is the blocks [from, to).
type span struct{ from, to int }

type inode struct {
	born    int64
	data    []byte // what reads see
	durable []byte // what is sure to survive a power loss
	dirty   []span // what the next sync will write
	// shortest is the least size that data has had since the last sync.
	shortest int
	bad      []int64 // the offsets of sectors that cannot be read
	cold     []bool  // for each sector, whether it has left the page cache
}

func resized(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (n *inode) write(p []byte, offset int) {
	if len(p) == 0 {
		return
	}
	n.data = resized(n.data, max(len(n.data), offset+len(p)))
	copy(n.data[offset:], p)
	written := span{offset / TearBytes, (offset+len(p)-1)/TearBytes + 1}
	if last := len(n.dirty) - 1; last >= 0 && n.dirty[last].from <= written.from && written.from <= n.dirty[last].to {
		n.dirty[last].to = max(n.dirty[last].to, written.to)
		return
	}
	n.dirty = append(n.dirty, written)
}

func (n *inode) touchesBad(from, to int64) bool {
	return from < to && slices.ContainsFunc(n.bad, func(sector int64) bool { return sector < to && from < sector+SectorBytes })
}

// coldIn returns the part of cold that is about a range of bytes.
func (n *inode) coldIn(from, to int64) []bool {
	if from >= to {
		return nil
	}
	sectors := int64(len(n.cold))
	return n.cold[min(from/SectorBytes, sectors):min((to-1)/SectorBytes+1, sectors)]
}

func (n *inode) dropCache() { n.cold = slices.Repeat([]bool{true}, len(n.data)/SectorBytes+1) }

// writeBack makes blocks durable, as far as the durable size reaches.
func (n *inode) writeBack(s span) {
	from, to := s.from*TearBytes, min(s.to*TearBytes, len(n.data), len(n.durable))
	if from < to {
		copy(n.durable[from:to], n.data[from:to])
	}
}

// sync covers the file up to a size. What lies beyond was appended while the sync ran.
func (n *inode) sync(size int) {
	size = min(max(size, n.shortest), len(n.data))
	n.durable = resized(n.durable[:n.shortest], size)
	for _, s := range n.dirty {
		n.writeBack(s)
	}
	if n.dirty, n.shortest = n.dirty[:0], size; size < len(n.data) {
		n.dirty = append(n.dirty, span{size / TearBytes, (len(n.data)-1)/TearBytes + 1})
	}
}

// losePower keeps none, all or a random share of what is unsynced. The size is
// chosen apart from the blocks, so a file can end in zeros or have holes.
func (n *inode) losePower(rng *rand.Rand, blocksInTear int) {
	if n.shortest < len(n.durable) && rng.IntN(2) == 0 {
		n.durable = n.durable[:n.shortest]
	}
	if grown := len(n.data) - len(n.durable); grown > 0 {
		kept := [...]int{0, rng.IntN(grown + 1), grown, grown}[rng.IntN(4)]
		n.durable = resized(n.durable, len(n.durable)+kept)
	}
	share := [...]float64{0, rng.Float64(), 0.9, 1}[rng.IntN(4)]
	for _, s := range n.dirty {
		for block := s.from - s.from%blocksInTear; block < s.to; block += blocksInTear {
			if rng.Float64() < share {
				n.writeBack(span{block, block + blocksInTear})
			}
		}
	}
	n.setContent(n.durable)
	n.dropCache()
}

// setContent makes a copy of content the file's bytes, durably.
func (n *inode) setContent(content []byte) {
	n.data, n.durable = slices.Clone(content), slices.Clone(content)
	n.dirty, n.shortest = nil, len(content)
}

// handle implements disk.File.
type handle struct {
	disk     *Disk
	file     *inode
	life     int
	closed   bool
	uncached bool
}

func (h *handle) check() error {
	switch {
	case h.life != h.disk.life || h.disk.crashed():
		return ErrCrashed
	case h.closed:
		return fs.ErrClosed
	}
	return nil
}

func (h *handle) beginChange() error {
	if err := h.check(); err != nil {
		return err
	}
	return h.disk.beginChange()
}

func (h *handle) ReadAt(p []byte, offset int64) (int, error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if err := h.check(); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	end := min(offset+int64(len(p)), int64(len(h.file.data)))
	cold := h.file.coldIn(offset, end)
	reachesDrive := offset < end && (h.uncached || slices.Contains(cold, true))
	if reachesDrive && h.disk.readFails() || h.file.touchesBad(offset, end) {
		return 0, syscall.EIO
	}
	if !h.uncached {
		clear(cold)
	}
	n := copy(p, h.file.data[min(offset, int64(len(h.file.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (h *handle) WriteAt(p []byte, offset int64) (int, error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if err := h.check(); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	n := len(p)
	err := h.disk.beginChange()
	if err != nil {
		n /= 2 // The crash strikes in the middle of the write.
	}
	if excess := max(0, offset+int64(n)-int64(len(h.file.data))) - h.disk.free(); excess > 0 {
		n = int(max(0, int64(n)-excess))
		if err == nil {
			err = syscall.ENOSPC
		}
	}
	end := offset + int64(n)
	h.file.bad = slices.DeleteFunc(h.file.bad, func(sector int64) bool { return offset <= sector && sector+SectorBytes <= end })
	if h.file.touchesBad(offset, end) {
		return 0, syscall.EIO
	}
	clear(h.file.coldIn(offset, end))
	h.file.write(p[:n], int(offset))
	return n, err
}

func (h *handle) Size() (int64, error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	return int64(len(h.file.data)), h.check()
}

func (h *handle) Truncate(size int64) error {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if err := h.beginChange(); err != nil {
		return err
	}
	if size < 0 {
		return fs.ErrInvalid
	}
	h.file.data = resized(h.file.data, int(size))
	h.file.shortest = min(h.file.shortest, int(size))
	return nil
}

func (h *handle) Allocate(size int64) error {
	_, err := h.WriteAt(make([]byte, size), 0)
	return err
}

func (h *handle) Sync() error { return h.syncFirst(math.MaxInt) }

// BeginSync is the Sync of a memdisk's file, in two steps. What is appended between them stays unsynced.
func BeginSync(f disk.File) (finish func() error) {
	size, _ := f.Size() // finish fails too
	return func() error { return f.(*handle).syncFirst(int(size)) }
}

func (h *handle) syncFirst(size int) error {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if err := h.beginChange(); err != nil {
		return err
	}
	if h.disk.failSyncs {
		h.file.dirty = nil
		return syscall.EIO
	}
	h.file.sync(size)
	return nil
}

func (h *handle) Born() (time.Time, error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	return time.Unix(h.file.born, 0), h.check()
}

func (h *handle) Close() error {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if h.closed {
		return fs.ErrClosed
	}
	h.closed = true
	return nil
}

func (h *handle) DropStalePages(offset, length int64) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	if h.file.touchesBad(offset, offset+length) {
		h.file.dropCache()
	}
}
