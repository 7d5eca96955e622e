package ids

import (
	"fmt"
	"slices"

	"github.com/weirlog/weir/internal/storage/record"
)

// Remake fills a Gap, which must follow Sealed, from records that the index's log does not hold.
type Remake struct {
	index   *Index
	gap     Gap
	entries []entry
}

// Remake begins one.
func (x *Index) Remake(gap Gap) *Remake { return &Remake{index: x, gap: gap} }

// Add takes the records in order, and passes over any outside the gap. It reports whether it has stored a run.
func (m *Remake) Add(position uint64, r *record.Record) (stored bool, err error) {
	if position < m.gap.First || position > m.gap.Last {
		return false, nil
	}
	x, key := m.index, sortKeyOf(r.Key)
	m.entries = append(m.entries, entry{sortKey: key, place: position, digest: x.digest(key, r)})
	if position%x.span != 0 && position != m.gap.Last {
		return false, nil
	}
	x.working.Lock()
	defer x.working.Unlock()
	s := shape{sealed, extent{x.Sealed() + 1, position}}
	if s.count() != uint64(len(m.entries)) {
		return false, fmt.Errorf("got %d records for the IDs of positions %d to %d", len(m.entries), s.first, s.last)
	}
	w, err := x.createWriter(s, s.fileName()+tempSuffix)
	if err != nil {
		return false, err
	}
	slices.SortFunc(m.entries, entry.compare)
	for i := range m.entries {
		w.add(&m.entries[i])
	}
	if err := w.finish(nil); err != nil {
		return false, err
	}
	x.install(w.run)
	m.entries = m.entries[:0]
	return true, nil
}
