package outbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// sizes shape the store's files. Tests make them small. A folder's chunkRows cannot change.
type sizes struct {
	chunkRows int
	// journalBytes is the size at which a checkpoint begins the next journal.
	journalBytes int64
}

var defaultSizes = sizes{chunkRows: 4096, journalBytes: 16 << 20}

const (
	// These end a transaction early.
	groupBytes = 2 << 20
	groupSteps = 1024
	groupReads = 32
	// stallSeconds without one finished step or file means that the disk has hung.
	stallSeconds = 60
)

var errStalled = fmt.Errorf("its disk has not answered for %d seconds", stallSeconds)

// store runs steps one at a time, and commits those that arrive together with one sync,
// during which it runs the next ones. Reads are steps too, since nobody may act on a change
// that a power cut could undo. It never tries anything again: its first error stops it.
type store struct {
	sizes
	folder *folder
	log    *slog.Logger
	// notice tells of damage, overtaken of cancellations that a restore has reversed, and reversed of other such answers.
	notice, overtaken, reversed *notice
	clock                       func() time.Time
	// place is the source that follows from where the folder is.
	place uint32

	// These are only for the loop.
	applied    summary // of the last transaction in the journal
	chunks     chunkSet
	references references
	reader     payloadReader
	event      event // the last that a row has had
	// These are the buffers of the last transaction, for the next.
	payloads, changes, packed []byte
	journal                   *mirror.Journal
	journalNumber             uint32
	syncPoint                 syncPoint
	// checkpointing is nil unless a checkpoint is being written.
	checkpointing    chan *checkpoint
	checkpointWanted bool
	// unscrubbed lists chunks of which a copy may be damaged.
	unscrubbed []uint32

	steps    chan step
	durable  atomic.Pointer[summary]
	progress atomic.Uint64
	files    fileSizes
	// onSettled hears of the references that are no longer pending, once that is on disk.
	onSettled func(references []string)

	stopping sync.Once
	done     chan struct{} // closed once no more steps are answered
	err      error         // why, unless it was closed; set before done is closed
	ended    chan struct{} // closed once the loop has let go of the files
	endErr   error
	stalled  chan struct{} // closed if that may never happen
}

type step struct {
	run    func(*tx)
	synced chan struct{}
}

// group is a transaction and the steps that wait for its sync.
type group struct {
	tx
	steps []step
}

func (g *group) full() bool {
	return len(g.steps) >= groupSteps || g.reads >= groupReads || len(g.payloads)+len(g.changes) >= groupBytes
}

// summary returns the last one that is on disk.
func (s *store) summary() *summary { return s.durable.Load() }

func (s *store) salt() uint32 { return uint32(hashOf(s.references.secret, nil)[0]) }

func (s *store) noteMended(file string) {
	s.log.Warn("a file of the outbox is damaged or missing, and is being made again with no loss", "file", file)
}

// do returns once what run did, and all that it saw, is on disk. After an error,
// run may still be at work on a disk that has hung, so its results must not be read.
func (s *store) do(run func(*tx)) error {
	synced := make(chan struct{})
	select {
	case s.steps <- step{run, synced}:
	case <-s.done:
	}
	select {
	case <-synced:
		return nil
	case <-s.done:
	}
	select {
	case <-s.ended:
	case <-s.stalled:
	}
	return s.stopped()
}

// repeat does a long job in short steps, so that others get their turn.
func (s *store) repeat(run func(*tx) (more bool)) (err error) {
	for more := true; err == nil && more; {
		err = s.do(func(t *tx) { more = run(t) })
	}
	return err
}

// stop takes nil for an orderly close. Only the first call counts.
func (s *store) stop(err error) {
	s.stopping.Do(func() {
		s.err = withAdvice(err)
		close(s.done)
	})
}

// withAdvice says how to go on without sectors that never come back.
func withAdvice(err error) error {
	if !errors.Is(err, mirror.ErrUnreadable) {
		return err
	}
	return fmt.Errorf("%w. Nothing has been given up. If the disk does not recover, replace each of the two files with what can be read of it, "+
		"as with dd conv=noerror,sync, and the next start will name what is missing", err)
}

func (s *store) stopped() error {
	if s.err != nil {
		return api.Errorf(Stopped, "the outbox's store has failed: %v", s.err)
	}
	return api.Errorf(Stopped, "the outbox is closed")
}

func (s *store) start() {
	s.durable.Store(new(s.applied))
	go s.watchForStall()
	go func() {
		defer close(s.ended)
		err := s.loop()
		s.stop(err)
		if s.checkpointing != nil {
			err = cmp.Or(err, s.endCheckpoint(<-s.checkpointing))
		}
		if cmp.Or(err, s.err) == nil && s.journal.Size() > 0 {
			err = s.checkpointNow() // so that the next start has nothing to replay
		}
		s.endErr = cmp.Or(err, s.closeFiles())
	}()
}

// loop returns nil only if the store was stopped, and its memory agrees with its journal.
// A frame is written only once the one before it is synced, so a power cut can tear only the last.
func (s *store) loop() (err error) {
	var (
		open    *group
		syncing chan error // nil unless a sync is under way
		done    = s.done
	)
	defer func() {
		if s.stop(err); syncing != nil {
			err = cmp.Or(err, <-syncing)
		}
	}()
	for err == nil {
		steps, idle := s.steps, open == nil && syncing == nil
		if done == nil || s.awaitsRoom() || open != nil && open.full() {
			steps = nil
		}
		switch {
		case open != nil && syncing == nil && len(steps) == 0:
			syncing, err = s.commit(open)
			open = nil
			continue
		case idle && done == nil:
			return nil
		case idle && s.checkpointDue():
			err = s.startCheckpoint()
			continue
		}
		select {
		case next := <-steps:
			if open == nil {
				open = &group{tx: s.begin()}
			}
			next.run(&open.tx)
			open.steps, err = append(open.steps, next), open.err
		case err = <-syncing:
			syncing = nil
		case c := <-s.checkpointing:
			err = s.endCheckpoint(c)
		case <-done:
			done, err = nil, s.err
		}
	}
	return err
}

func (s *store) begin() tx {
	return tx{summary: s.applied, store: s, chunks: &s.chunks, now: s.now(), payloads: s.payloads[:0], changes: s.changes[:0]}
}

func (s *store) now() time.Time { return s.clock().UTC().Truncate(time.Millisecond) }

// commit writes a group's frame, and answers its steps in the background once that is synced.
func (s *store) commit(g *group) (synced chan error, err error) {
	if len(g.settled) > 0 {
		g.findOldest()
	}
	if g.Lost != s.applied.Lost || g.TooOld != s.applied.TooOld || len(g.settled) > 0 {
		g.findOldestStuck()
	}
	if !reflect.DeepEqual(&g.facts, &s.applied.facts) {
		text, err := json.Marshal(g.facts)
		g.fail(err)
		g.changes = append(append(g.changes, newFacts), text...)
	}
	changed := len(g.changes) > 0
	g.fail(s.folder.holder.Check())
	if changed && g.err == nil {
		g.Frames++
		s.packed = s2.Encode(s.packed[:cap(s.packed)], g.changes)
		g.fail(s.journal.Append(mirror.Frame{Number: g.Frames, Bulk: g.payloads, Changes: s.packed}))
	}
	s.payloads, s.changes = g.payloads, g.changes
	if g.err != nil {
		return nil, g.err
	}
	s.applied = g.summary
	s.files.journal.Store(2 * s.journal.Size())
	s.noteEmptyJournals()
	synced = make(chan error, 1)
	go func() {
		if changed {
			err := s.journal.Sync()
			if err == nil {
				err = s.syncPoint.set(s.folder, s.journalNumber, encodeSyncPoint(g.Frames, s.salt()))
			}
			if err = cmp.Or(err, s.folder.holder.Check()); err != nil {
				synced <- err
				return
			}
		}
		s.durable.Store(new(g.summary))
		s.progress.Add(1)
		synced <- nil
		for _, step := range g.steps {
			close(step.synced)
		}
		s.onSettled(g.settled)
	}()
	return synced, nil
}

// watchForStall counts ticks and not time, so that a process that was paused does not blame its disk.
// An idle outbox still takes a step every second, to tend its folder.
func (s *store) watchForStall() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for seen, still := uint64(0), 0; still < stallSeconds; still++ {
		select {
		case <-tick.C:
		case <-s.ended:
			return
		}
		if now := s.progress.Load(); now != seen {
			seen, still = now, -1
		}
	}
	s.stop(errStalled)
	close(s.stalled)
}

func (s *store) close() error {
	s.stop(nil)
	select {
	case <-s.ended:
		return cmp.Or(s.err, s.endErr)
	case <-s.stalled:
		return errStalled
	}
}

func (s *store) closeFiles() error {
	err := errors.Join(s.reader.close(), s.syncPoint.close(), s.references.adopt(nil, 0))
	if s.journal != nil {
		err = errors.Join(err, s.journal.Close())
	}
	return err
}
