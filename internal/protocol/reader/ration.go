package reader

import (
	"sync/atomic"
	"time"
)

// ration is what a server needs in order to share the disk between writes and questions.
type ration struct {
	rush, linksFull atomic.Bool
	records, bytes  atomic.Uint64
	calmRecords     atomic.Uint64 // when there was last no rush
	quickFor        atomic.Int64
	try             atomic.Pointer[func(position uint64) (done func(), ok bool)]
}

// SetRush says whether writes need all of the disk, and of the links.
func (r *ration) SetRush(rush, linksFull bool) {
	if !rush {
		r.calmRecords.Store(r.records.Load())
	}
	r.rush.Store(rush)
	r.linksFull.Store(linksFull)
}

// Rush is what SetRush last said, once that rush has committed anything. One of resends needs the disk only for their lookups.
func (r *ration) Rush() (rush, linksFull bool) {
	return r.rush.Load() && r.RushRecords() > 0, r.linksFull.Load()
}

// RushRecords counts those that have been applied since the rush began.
func (r *ration) RushRecords() uint64 {
	calm := r.calmRecords.Load() // first, so that it is not the greater
	return r.records.Load() - calm
}

// SetQuickFor says for how long the log's syncs have shown that the disk has room.
func (r *ration) SetQuickFor(d time.Duration) { r.quickFor.Store(int64(d)) }

// QuickFor is what SetQuickFor last said.
func (r *ration) QuickFor() time.Duration { return time.Duration(r.quickFor.Load()) }

// Taken counts what has been applied since the start, as it is stored.
func (r *ration) Taken() (records, bytes uint64) { return r.records.Load(), r.bytes.Load() }

// SetRation has each lookup ask before it reads the disk.
func (r *ration) SetRation(try func(position uint64) (done func(), ok bool)) { r.try.Store(&try) }

func (s source) TryRead(position uint64) (done func(), ok bool) {
	if try := s.try.Load(); try != nil {
		return (*try)(position)
	}
	return nil, true
}

// PositionAt is the last position through an entry, or zero if the log lacks that.
func (r *Reader) PositionAt(index uint64) uint64 {
	mark, _ := r.log.MarkAt(index)
	return mark.Position
}
