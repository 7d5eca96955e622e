package reader

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// ExcerptCacheBytes is the most memory that an Excerpt keeps beside its entries.
const ExcerptCacheBytes = 4 << 20

// Excerpt is consecutive committed entries in memory, such as an object of the
// archive. It is read by the same code as the log. Any goroutine may use it.
type Excerpt struct{ packer }

// NewExcerpt takes at least one entry, and the last position at or before each.
func NewExcerpt(gateways *state.Gateways, entries []*raftpb.Entry, ends []uint64) *Excerpt {
	held := heldEntries{entries, ends}
	store := batches.New(held, ExcerptCacheBytes)
	store.SetReadable(entries[len(entries)-1].GetIndex())
	return &Excerpt{packer{store, gateways, held.positionAt}}
}

// Scan is Reader.Scan. It goes on with a page, and stops after a position at the latest.
// nextTime is that of the first dated record after the excerpt, or zero.
func (e *Excerpt) Scan(page api.Page, through uint64, nextTime int64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	only, err := NumberOf(e.gateways, filter.Gateway)
	if err != nil {
		return api.Page{}, err
	}
	s := scan{gateways: e.gateways, filter: filter, only: only, through: through, visit: visit, page: page, recordsLeft: limit}
	s.findAround = func(position uint64) (timeindex.Around, uint64) {
		around, reached := timeindex.FindAround(e.batches, nil, position, through)
		around.Next = cmp.Or(around.Next, nextTime)
		return around, reached
	}
	if err := s.read(e.batches); err != nil && s.page.Next == page.Next {
		return api.Page{}, err
	}
	return s.page, nil
}

// ScanPacked is Reader.ScanPacked, through a position.
func (e *Excerpt) ScanPacked(from, through uint64, form packedtail.Form, take func(*Packed) bool) (next uint64) {
	return e.scan(from, through, form, take)
}

// heldEntries is a batches.Log.
type heldEntries struct {
	entries []*raftpb.Entry
	ends    []uint64
}

func (h heldEntries) IndexOf(position uint64) (uint64, error) {
	at, _ := slices.BinarySearch(h.ends, position)
	return h.entries[0].GetIndex() + uint64(at), nil
}

func (h heldEntries) positionAt(index uint64) uint64 {
	return h.ends[min(index-h.entries[0].GetIndex(), uint64(len(h.ends)-1))]
}

func (h heldEntries) Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error) {
	first := h.entries[0].GetIndex()
	entries := h.entries[lo-first : hi-first]
	for i, e := range entries {
		if maxBytes -= len(e.Data); maxBytes < 0 {
			return entries[:max(i, 1)], nil
		}
	}
	return entries, nil
}

func (h heldEntries) EntriesIn(buffer []byte, lo, hi uint64) ([]*raftpb.Entry, error) {
	return h.Entries(lo, hi, len(buffer))
}
