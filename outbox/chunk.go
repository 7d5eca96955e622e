package outbox

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// A chunk is a few thousand rows that were accepted one after another. Transfers are put,
// sent, expired and pruned in about that order, so the work touches few chunks at a time.
type chunk struct {
	chunkEntry
	// page is nil unless the rows are in memory. They stay there while they are not in a file.
	page   *page
	dirty  bool
	usedAt uint64
}

// chunkEntry is what the catalog says of a chunk, so that a search can pass it by.
type chunkEntry struct {
	Number uint32 `json:"number"`
	// Saved is the journal in the name of its files.
	Saved uint32 `json:"saved"`
	// No row's key is below First.
	First rowKey `json:"first"`
	tally
	// No position is above Top, and none that has its payload is below KeptFrom.
	Top      uint64 `json:"top,omitempty"`
	KeptFrom uint64 `json:"kept_from"`
	// Payloads counts its rows' payloads by the journal that holds them.
	Payloads []payloadCount `json:"payloads,omitempty"`
}

const noneKept = math.MaxUint64

type payloadCount struct {
	Journal uint32 `json:"journal"`
	Count   int64  `json:"count"`
}

func (e *chunkEntry) name() string { return chunkName(e.Number, e.Saved) }

// count adds a record to the entry's figures, or takes it away.
func (e *chunkEntry) count(r record, sign int64) {
	e.tally.count(r, sign)
	if sign > 0 {
		if e.Top = max(e.Top, r.position()); r.state() == Committed && r.payloadBytes() > 0 {
			e.KeptFrom = min(e.KeptFrom, r.position())
		}
	}
	if r.payloadBytes() == 0 {
		return
	}
	i := slices.IndexFunc(e.Payloads, func(p payloadCount) bool { return p.Journal == r.journal() })
	if i < 0 {
		e.Payloads = append(e.Payloads, payloadCount{r.journal(), sign})
	} else if e.Payloads[i].Count += sign; e.Payloads[i].Count == 0 {
		e.Payloads = slices.Delete(e.Payloads, i, i+1)
	}
}

// page is a chunk's records, in the order of their keys. A chunk's file holds the same bytes.
type page struct {
	data   []byte
	starts []uint32
}

// newPage has room for so many records of about one size.
func newPage(records, size int) *page {
	return &page{data: make([]byte, 0, records*size), starts: make([]uint32, 0, records)}
}

func pageOf(data []byte) *page {
	p := &page{data: data}
	for start := 0; start < len(data); start += record(data[start:]).size() {
		p.starts = append(p.starts, uint32(start))
	}
	return p
}

func (p *page) add(r record) {
	p.starts, p.data = append(p.starts, uint32(len(p.data))), append(p.data, r...)
}

func (p *page) at(i int) record { return p.data[p.starts[i]:] }

// seek counts the records whose keys are below key. Unless some have been removed, the keys' numbers tell that.
func (p *page) seek(key rowKey) int {
	if len(p.starts) > 0 {
		if i := key.number() - p.at(0).key().number(); i < uint64(len(p.starts)) && p.at(int(i)).key() == key {
			return int(i)
		}
	}
	return sort.Search(len(p.starts), func(i int) bool { return !later(key, p.at(i).key()) })
}

// find returns nil if no record has the key.
func (p *page) find(key rowKey) record {
	if i := p.seek(key); i < len(p.starts) {
		if r := p.at(i); r.key() == key && r.state() != "" {
			return r[:r.size()]
		}
	}
	return nil
}

// from yields the records whose keys are not below key. A change to one changes the page.
func (p *page) from(key rowKey) iter.Seq[record] {
	return func(yield func(record) bool) {
		for i := p.seek(key); i < len(p.starts); i++ {
			if r := p.at(i); r.state() != "" && !yield(r[:r.size()]) {
				return
			}
		}
	}
}

func (p *page) all() iter.Seq[record] { return p.from(rowKey{}) }

// bytes returns a copy, without the rows that have been removed.
func (p *page) bytes() []byte {
	data := make([]byte, 0, len(p.data)+8)
	for r := range p.all() {
		data = append(data, r...)
	}
	return data
}
