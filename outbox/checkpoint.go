package outbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/outbox/internal/mirror"
	"github.com/weirlog/weir/outbox/internal/refindex"
)

const (
	// dirtyChunks calls for a checkpoint, as a full journal does. While one is being
	// written the store goes on, until it has twice as much again to write.
	dirtyChunks = 32
	// writersAtOnce share their syncs.
	writersAtOnce = 8
	// idleJournalPart of a full journal is worth a checkpoint, once it holds no payload that is kept.
	idleJournalPart = 16
)

// A checkpoint writes the chunks that have changed, and a catalog that names them. No file
// is changed in place, and none is removed until the new catalog is durable.
type checkpoint struct {
	catalog
	journal uint32
	pages   map[string][]byte // by the chunks' names
	indexes []*refindex.Index
	unbuilt []*refindex.Index
	// damaged is a chunk that could not be indexed. It leaves the checkpoint to the next one.
	damaged *chunkEntry
	err     error
}

func (s *store) unsaved() int64 {
	return max(s.journal.Size()/s.journalBytes, int64(s.chunks.dirty/dirtyChunks))
}

func (s *store) checkpointDue() bool {
	return s.checkpointing == nil && (s.checkpointWanted || s.unsaved() >= 1)
}

// awaitsRoom reports that steps must wait for a checkpoint to begin.
func (s *store) awaitsRoom() bool { return s.checkpointDue() || s.unsaved() >= 2 }

// awaitsCheckpoint reports that a chunk's rows are not yet in its files.
func (s *store) awaitsCheckpoint(b *chunk) bool {
	return b.dirty || s.checkpointing != nil && b.Saved == s.journalNumber
}

// noteEmptyJournals gives the disk back as soon as a journal's payloads have all gone.
func (s *store) noteEmptyJournals() {
	for journal, count := range s.chunks.payloads {
		if count == 0 && (journal != s.journalNumber || s.journal.Size() > s.journalBytes/idleJournalPart) {
			s.checkpointWanted = true
		}
	}
}

// checkpointNow leaves any indexing for later, since a start or a stop waits for it.
func (s *store) checkpointNow() error {
	c, err := s.beginCheckpoint()
	if err != nil {
		return err
	}
	c.Indexed, c.indexes = s.references.indexed, s.references.indexes
	c.err = s.write(c)
	return s.endCheckpoint(c)
}

func (s *store) startCheckpoint() error {
	c, err := s.beginCheckpoint()
	if err != nil {
		return err
	}
	c.Indexed = s.indexable()
	for _, span := range spansFor(c.Indexed, s.chunks.list) {
		i := slices.IndexFunc(s.references.indexes, func(x *refindex.Index) bool { return x.Span == span })
		if i >= 0 && !s.references.indexes[i].Damaged() {
			c.indexes = append(c.indexes, s.references.indexes[i])
			continue
		} else if i >= 0 {
			s.noteMended(span.Name())
		}
		index := refindex.New(s.folder, span, s.chunkRows, s.salt())
		c.indexes, c.unbuilt = append(c.indexes, index), append(c.unbuilt, index)
	}
	written := make(chan *checkpoint, 1)
	s.checkpointing = written
	go func() {
		c.err = s.write(c)
		written <- c
	}()
	return nil
}

// indexable is how many chunks the indexes can cover. Only full chunks are indexed.
func (s *store) indexable() (chunks uint32) {
	for _, span := range refindex.Plan(uint32(s.applied.Taken / uint64(s.chunkRows))) {
		chunks = span.End()
	}
	return chunks
}

// beginCheckpoint is for a moment when every change is synced. It begins the next journal.
func (s *store) beginCheckpoint() (*checkpoint, error) {
	if s.journalNumber > 0 { // a new store replaces what an earlier attempt has left
		if err := s.folder.holder.Reserve(mirror.Names(journalName(s.journalNumber + 1))[0]); err != nil {
			return nil, err
		}
	}
	next, err := mirror.CreateJournal(s.folder, journalName(s.journalNumber+1), s.salt())
	if err != nil {
		return nil, err
	}
	if s.journal != nil {
		s.files.closed.Add(s.files.journal.Swap(0))
		err = errors.Join(s.journal.Close(), s.syncPoint.close())
	}
	s.journal, s.journalNumber, s.checkpointWanted, s.chunks.dirty = next, s.journalNumber+1, false, 0
	maps.DeleteFunc(s.chunks.payloads, func(_ uint32, count int64) bool { return count == 0 })
	s.chunks.remove(func(b *chunk) bool { return b.rows() == 0 })

	c := &checkpoint{
		catalog: catalog{Format: formatVersion, Secret: s.references.secret, Summary: s.applied},
		journal: s.journalNumber, pages: map[string][]byte{},
	}
	for _, b := range s.chunks.list {
		if b.dirty {
			b.Saved, b.dirty = c.journal, false
			c.pages[b.name()] = b.page.bytes()
		}
		entry := b.chunkEntry
		entry.Payloads = slices.Clone(entry.Payloads)
		c.Chunks = append(c.Chunks, entry)
	}
	return c, err
}

// write touches nothing that the loop does.
func (s *store) write(c *checkpoint) error {
	var writers errgroup.Group
	writers.SetLimit(writersAtOnce)
	for name, data := range c.pages {
		writers.Go(func() error {
			defer s.progress.Add(1)
			return mirror.Write(s.folder, name, data)
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	c.pages = nil
	for _, index := range c.unbuilt {
		if err := s.build(c, index); err != nil {
			return err
		}
	}
	text, err := json.Marshal(c.catalog)
	if err := cmp.Or(err, s.folder.SyncDir()); err != nil {
		return err
	}
	if err := mirror.Write(s.folder, catalogName(c.journal), text); err != nil {
		return err
	}
	if err := s.folder.SyncDir(); err != nil {
		return err
	}
	needed := c.files()
	err = removeFiles(s.folder, func(name string) bool {
		s.progress.Add(1)
		return !needed[name] && storeFile.MatchString(name)
	})
	if err != nil {
		return err
	}
	return s.measureFiles(needed, c.journal)
}

func (s *store) build(c *checkpoint, index *refindex.Index) error {
	return index.Build(func(add func(hash uint64, chunk uint32)) error {
		for i, entry := range c.Chunks {
			if entry.Number < index.First || entry.Number >= index.End() {
				continue
			}
			data, _, err := mirror.Read(s.folder, entry.name(), false)
			if errors.Is(err, mirror.ErrDamaged) {
				c.damaged = &c.Chunks[i]
			}
			if err != nil {
				return err
			}
			for r := range pageOf(data).all() {
				add(hashOf(c.Secret, r.reference())[0], entry.Number)
			}
			s.progress.Add(1)
		}
		return nil
	})
}

// files returns the names of those that the store needs once the checkpoint is durable.
func (c *checkpoint) files() map[string]bool {
	needed := map[string]bool{}
	both := func(name string) {
		names := mirror.Names(name)
		needed[names[0]], needed[names[1]] = true, true
	}
	both(catalogName(c.journal))
	both(journalName(c.journal))
	needed[syncPointName(c.journal)] = true
	for _, entry := range c.Chunks {
		both(entry.name())
		for _, p := range entry.Payloads {
			needed[mirror.Names(journalName(p.Journal))[0]] = true
		}
	}
	for _, index := range c.indexes {
		needed[index.Name()] = true
	}
	return needed
}

func (s *store) endCheckpoint(c *checkpoint) error {
	s.checkpointing = nil
	if c.err == nil {
		// An open file would keep its space after it has been removed.
		return errors.Join(s.reader.close(), s.references.adopt(c.indexes, c.Indexed))
	}
	for _, index := range c.unbuilt {
		_ = index.Close()
	}
	if c.damaged == nil {
		return c.err
	}
	s.unscrubbed = append(s.unscrubbed, c.damaged.Number) // which calls for the next checkpoint
	return nil
}
