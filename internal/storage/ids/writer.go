package ids

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"

	"github.com/weirlog/weir/internal/storage/disk"
)

// writer makes a run from entries that come in order. It is of no further use
// after an error, since a failed sync may have lost what was written.
type writer struct {
	store *store
	run   *run
	temp  string
	file  disk.File

	summary
	entries uint64
	last    entry
	leaf    leafWriter
	leafKey sortKey  // the first in leaf
	links   [][]byte // for each height, links to pages that have no parent yet
	pending []byte   // encoded, but not yet written
	offset  int64    // where pending goes
	ended   bool
}

func (s *store) newWriter(of shape, temp string, file disk.File) *writer {
	r := &run{shape: of, name: of.fileName()}
	if of.kind == tombstone {
		r.salt = rand.Uint64()
	}
	return &writer{
		store: s, temp: temp, file: file, run: r,
		leaf: leafWriter{leafCodec: of.codec(), limit: pageBytes - pageHeaderBytes},
	}
}

func (s *store) createWriter(of shape, temp string) (*writer, error) {
	file, err := s.fs.Create(temp)
	if err != nil {
		return nil, err
	}
	return s.newWriter(of, temp, file), nil
}

// add takes the next entry. Primary entries also make the run's summary; for a
// derived run the caller sets it.
func (w *writer) add(e *entry) {
	if !w.leaf.add(e) {
		w.endLeaf()
		w.leaf.add(e)
	}
	if w.leaf.count == 1 {
		w.leafKey = e.sortKey
	}
	if e.isLimit() {
		w.run.highest = max(w.run.highest, e.limit.high)
		w.noteAllThrough(e.gateway, cellOf(e.highest()))
	} else if w.run.kind.primary() {
		w.note(e.gateway, cellOf(e.sortKey))
	}
	if w.run.kind.primary() {
		w.last = *e
	}
	w.entries++
}

func (w *writer) endLeaf() {
	w.addPage(0, w.leaf.count, w.leaf.data, w.leafKey)
	w.leaf = leafWriter{leafCodec: w.run.codec(), data: w.leaf.data[:0], limit: w.leaf.limit}
}

func (w *writer) addPage(height, count int, body []byte, first sortKey) {
	w.pending = append(w.pending, make([]byte, pageBytes)...)
	p := page(w.pending[len(w.pending)-pageBytes:])
	binary.LittleEndian.PutUint16(p[4:], uint16(height))
	binary.LittleEndian.PutUint16(p[6:], uint16(count))
	copy(p.body(), body)
	binary.LittleEndian.PutUint32(p, w.store.checksum(p, w.run, w.run.pages))

	if height == len(w.links) {
		w.links = append(w.links, nil)
	}
	key := first.bytes()
	w.links[height] = binary.LittleEndian.AppendUint32(append(w.links[height], key[:]...), w.run.pages)
	w.run.pages++
	if len(w.links[height]) == linksPerPage*linkBytes {
		w.endLinks(height)
	}
}

func (w *writer) endLinks(height int) {
	if links := w.links[height]; len(links) > 0 {
		w.links[height] = links[:0]
		w.addPage(height+1, len(links)/linkBytes, links, sortKeyFrom(links))
	}
}

// end encodes all that follows the last entry.
func (w *writer) end() {
	w.endLeaf()
	for height := 0; height+1 < len(w.links); height++ { // this can make the tree higher
		w.endLinks(height)
	}
	r, watermarks := w.run, w.watermarks.encode()
	r.root, r.cover = w.links[len(w.links)-1], w.cover
	r.watermarkBytes, r.watermarkChecksum = uint32(len(watermarks)), crc32.Checksum(watermarks, castagnoli)
	w.pending = w.store.appendFooter(append(w.pending, watermarks...), r)
	r.size = w.offset + int64(len(w.pending))
	if w.ended = true; r.kind == outline {
		w.keepInMemory()
	}
}

// flush writes and syncs up to maxBytes of what is pending.
func (w *writer) flush(maxBytes int) (int, error) {
	if len(w.pending) == 0 {
		return 0, nil
	}
	n, err := w.file.WriteAt(w.pending[:min(maxBytes, len(w.pending))], w.offset)
	w.store.written.Add(int64(n))
	if err != nil {
		return n, err
	}
	w.advance(n)
	return n, w.file.Sync()
}

// advance drops n pending bytes that are in the file.
func (w *writer) advance(n int) {
	w.offset += int64(n)
	w.pending = w.pending[:copy(w.pending, w.pending[n:])]
}

func (w *writer) done() bool { return w.ended && len(w.pending) == 0 }

// commit durably gives a finished file a name.
func (w *writer) commit(name string) error {
	if err := w.file.Close(); err != nil {
		return err
	}
	return w.store.publish(w.temp, name)
}

func (s *store) publish(temp, name string) error {
	if err := s.fs.Rename(temp, name); err != nil {
		return err
	}
	return s.fs.SyncDir()
}

// discard gives back the space. A file that cannot be removed now is harmless,
// and the next Open deals with it.
func (w *writer) discard() {
	_ = w.file.Close()
	_ = w.store.fs.Remove(w.temp)
}
