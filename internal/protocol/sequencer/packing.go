package sequencer

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// Packing a batch can take longer than all else that the leader does for its
// writes, so it runs off the loop, several batches at a time. The writes have no
// positions meanwhile, and are judged only afterwards, when they are proposed.
const (
	maxPacking = 16
	// To pack fewer bytes than this takes no longer than to hand them to a worker.
	leastBytesOffLoop = 4 << 10
	// thoroughPerByte is about how long record.Thorough takes, and it may take one part
	// in thoroughPart of the commit delay.
	thoroughPerByte = 12 * time.Nanosecond
	thoroughPart    = 12
)

// packing is an entry that has been cut from the gathered writes, and not proposed.
type packing struct {
	*entry
	// level is fixed at the cut, so that no batch in rows follows a packed one.
	level record.Level
	// dropped left the entry after it was cut. They hold their IDs until it is proposed.
	dropped []*write

	ready bool
	draft record.Draft
	err   error
}

// cut takes one entry from the front of the gathered writes, and begins to pack it.
func (s *Sequencer) cut(now time.Time) {
	count, bytes := 0, 0
	for most := min(fullEntry-record.RowsHeaderBytes, s.room()); count < len(s.gathered) && bytes < most; count++ {
		bytes += len(s.gathered[count].encoded)
	}
	p := &packing{entry: &entry{writes: s.gathered[:count:count], recordBytes: bytes}, level: s.State.Level()}
	s.gathered, s.gatheredBytes, s.cutAt = s.gathered[count:], s.gatheredBytes-bytes, now
	s.pack(p)
	s.packing = append(s.packing, p)
}

func (s *Sequencer) pack(p *packing) {
	writes, effort := p.writes, s.effortFor(p.recordBytes)
	work := func() {
		records := make([][]byte, len(writes))
		for i, w := range writes {
			records[i] = w.encoded // which, unlike the rest of a write, never changes
		}
		p.draft, p.err = record.Pack(p.level, records, effort)
	}
	if p.ready = p.recordBytes < leastBytesOffLoop; p.ready {
		work()
	} else {
		s.Go(host.Packers, work, func() { p.ready = true })
	}
}

// effortFor is thorough when the workers are idle and commits are slow. Then the
// time is hardly felt, and the disks or the links are what holds the log back.
func (s *Sequencer) effortFor(recordBytes int) record.Effort {
	if len(s.packing) == 0 && recordBytes >= leastBytesOffLoop &&
		time.Duration(recordBytes)*thoroughPerByte <= s.credit.Delay()/thoroughPart {
		return record.Thorough
	}
	return record.Quick
}
