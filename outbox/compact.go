package outbox

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// One payload that is kept holds on to a whole journal, with the changes and the cancelled payloads around
// it. So when the files near their limit, the payloads of sparse journals move to the present one.

// movedRowBytes is about what the move of a row adds to the journal, beside its payload.
const movedRowBytes = 64

// crowded reports that the files have taken most of the room that outgrows allows.
func (s *store) crowded(limit int64) bool {
	files := s.files.closed.Load() + s.files.journal.Load()
	return files/3*2 > limit && files > 3*s.journalBytes
}

// compact empties the first journal from a number on, if that is sparse. It returns where to go on.
func (s *store) compact(from uint32, limit int64) (next uint32, err error) {
	var journal uint32
	err = s.do(func(t *tx) {
		if s.files.journal.Load() > limit/8 { // the present one is there twice
			s.checkpointWanted = true
		}
		journals := slices.Sorted(maps.Keys(t.chunks.payloads))
		if i, _ := slices.BinarySearch(journals, from); i < len(journals) && journals[i] != s.journalNumber {
			if next = journals[i] + 1; t.sparse(journals[i]) {
				journal = journals[i]
			}
		}
	})
	if err != nil {
		return 0, err
	} else if journal == 0 {
		return next, nil
	}
	return next, s.repeat(func(t *tx) (more bool) { return t.movePayloads(journal) })
}

func (b *chunk) hasPayloadsIn(journal uint32) bool {
	return slices.ContainsFunc(b.Payloads, func(p payloadCount) bool { return p.Journal == journal })
}

func (r record) hasPayloadIn(journal uint32) bool {
	return r.payloadBytes() > 0 && r.journal() == journal
}

// movable is false for a row whose payload may not be readable.
func (r record) movable() bool { return r.state() != Lost }

// sparse reports that all of a journal's payloads can move, and would then take under half of its room.
func (t *tx) sparse(journal uint32) bool {
	var room int64
	err := disk.WithFile(t.store.folder, mirror.Names(journalName(journal))[0], func(_ disk.File, size int64) error { room = size / 2; return nil })
	if !errors.Is(err, fs.ErrNotExist) {
		t.fail(err)
	}
	for _, b := range t.chunks.list {
		if !b.hasPayloadsIn(journal) {
			continue
		}
		for r := range t.open(b).all() {
			if !r.hasPayloadIn(journal) {
				continue
			}
			if room -= int64(r.payloadBytes() + movedRowBytes); room < 0 || !r.movable() {
				return false
			}
		}
	}
	return room > 0
}

// movePayloads leaves a payload that is damaged, and so its journal. The row's own turn will deal with that.
func (t *tx) movePayloads(journal uint32) (more bool) {
	rows := t.search(rowKey{}, stepRows, func(b *chunk) bool { return b.hasPayloadsIn(journal) },
		func(r record) bool { return r.hasPayloadIn(journal) && r.movable() })
	for _, r := range rows {
		payload, _ := t.read(r)
		if payload == nil {
			return false
		}
		if t.step(r, event{kind: onMoved, payload: payload}); len(t.payloads) >= groupBytes {
			break
		}
	}
	return len(rows) > 0
}
