package ids

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/weirlog/weir/internal/storage/disk"
)

// topsName is removed by every forced recovery. It may speak for positions that the new
// epoch gives to other writes, whose IDs would then pass for new. Its data is
//
//	owner (8) | uvarint(through) | for each place: varint(step from the last top that was set), or 0
const topsName = coarsePrefix + "-tops"

// savedTops bounds every timed ID through a position, as tops does. It is saved
// after each span, so that after a restart an outbox of old IDs is known to be
// new without the filters, which take a slow disk half a minute to load.
// It never changes. The zero value bounds nothing.
type savedTops struct {
	through uint64
	highest []uint64
}

func (s *savedTops) covers(g *group) bool { return g.last <= s.through }

func (s *savedTops) rulesOut(g *group, p *probe) bool {
	return s.covers(g) && watermarked(p.gateway, p.cell) && p.high > *topOf(s.highest, p.gateway)
}

// saveTops saves the tops as those of a table's end. They have every key that went through
// a table since Open. The others are bounded by the last saved tops, or by the
// watermarks of their groups; if some are not loaded, nothing is saved.
func (x *Index) saveTops(through uint64, untopped groups) {
	highest := make([]uint64, len(x.tops))
	for place := range highest {
		highest[place] = x.tops[place].Load()
	}
	for place, top := range x.saved.highest {
		highest[place] = max(highest[place], top)
	}
	for _, g := range untopped {
		if x.saved.covers(g) {
			continue
		}
		if !g.loaded {
			return
		}
		for gateway, above := range g.watermarks {
			top := topOf(highest, uint32(gateway))
			*top = max(*top, uint64(above)<<cellShift)
		}
	}
	data := binary.AppendUvarint(binary.LittleEndian.AppendUint64(nil, x.owner), through)
	var previous uint64
	for _, top := range highest {
		if top == 0 {
			data = append(data, 0)
			continue
		}
		if top == previous { // a step of 0 would read as no top, and a higher bound is as true
			top++
		}
		data, previous = binary.AppendVarint(data, int64(top-previous)), top
	}
	_ = disk.WriteChecked(x.fs, topsName, data) // without it a restart is only slower
}

// readTops passes over a file that is damaged, or of another log or span.
func (x *Index) readTops() (savedTops, error) {
	data, err := disk.ReadChecked(x.fs, topsName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		return savedTops{}, nil
	} else if err != nil {
		return savedTops{}, err
	}
	d := decoder{data: data}
	owner, s := d.uint64(), savedTops{through: d.uvarint(), highest: make([]uint64, len(x.tops))}
	var previous uint64
	for place := range s.highest {
		if step := d.varint(); step != 0 {
			previous += uint64(step)
			s.highest[place] = previous
		}
	}
	if d.failed || len(d.data) > 0 || owner != x.owner {
		return savedTops{}, nil
	}
	return s, nil
}
