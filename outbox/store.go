package outbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/openfiles"
)

// The store's memory, whatever it holds. See journal/outbox.md.
const (
	cacheBytes    = 48 << 20 // which includes the memory tables
	memTableBytes = 8 << 20
	// groupBytes ends a transaction early, so that it stays well within one memory table.
	groupBytes = 2 << 20
	groupSteps = 1024
)

// manifestBytes bounds the history of the store's files, all of which a start reads.
const manifestBytes = 1 << 20

// ErrLocked means that another outbox has the folder open.
var ErrLocked = errors.New("another outbox is using this folder")

// store runs steps one at a time, and commits those that arrive together with one
// sync, during which it runs the next ones. Reads are steps too: Pebble shows a change
// before it is synced, and nobody may act on one that a power cut could undo.
type store struct {
	guard   *guard
	db      *pebble.DB
	lock    *pebble.Lock
	files   *watchedFS
	witness witness
	// closing guards the reads that are made outside the loop.
	closing sync.RWMutex
	closed  bool

	applied      summary       // of the last transaction that Pebble shows; only for the loop
	transactions atomic.Uint64 // how many Pebble shows
	changes      changes

	steps   chan step
	quit    chan struct{}
	done    chan struct{}
	err     error // why it stopped by itself; set before done is closed
	durable atomic.Pointer[summary]
	// onSettled hears of the references that have stopped waiting, once that is on disk.
	onSettled func(references []string)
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

func (g *group) full() bool { return len(g.steps) >= groupSteps || g.batch.Len() >= groupBytes }

// guard hears of Pebble's first failure, on whichever goroutine.
type guard struct {
	once   sync.Once
	err    error
	failed chan struct{}
}

func (g *guard) trip(err error) { g.once.Do(func() { g.err = err; close(g.failed) }) }

// run abandons work if Pebble fails meanwhile, since it may then never return.
func (g *guard) run(work func() error) error {
	ended := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				g.trip(fmt.Errorf("%v", cause))
			}
		}()
		ended <- work()
	}()
	select {
	case err := <-ended:
		return err
	case <-g.failed:
		return g.err
	}
}

func openStore(fs vfs.FS, dir string, log *slog.Logger, onSettled func([]string)) (*store, error) {
	g := &guard{failed: make(chan struct{})}
	lock, err := pebble.LockDirectory(dir, fs)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, ErrLocked
	} else if err != nil {
		return nil, err
	}
	files := &watchedFS{FS: fs}
	options := &pebble.Options{
		FS: files, Lock: lock, Logger: storeLog{log, g, &rate.Sometimes{Interval: time.Second}},
		// The default for damage is a panic. The read that met it also fails, which stops the store.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) { g.trip(err) }, DataCorruption: func(damage pebble.DataCorruptionInfo) {
			log.Error("a file of the outbox is damaged", "path", damage.Path)
		}},
		// This format tells damage in the write-ahead log from an unfinished write, except near its end.
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		MaxOpenFiles:               openfiles.Store(),
		MaxManifestFileSize:        manifestBytes,
		CacheSize:                  cacheBytes,
		MemTableSize:               memTableBytes,
		L0StopWritesThreshold:      24,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // and so for every level; most references are new
	merges := newMerges()
	options.Experimental.CompactionScheduler = merges
	var db *pebble.DB
	if err := g.run(func() (err error) { db, err = pebble.Open(dir, options); return err }); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s := &store{guard: g, db: db, lock: lock, files: files, steps: make(chan step, groupSteps), quit: make(chan struct{}), done: make(chan struct{}), onSettled: onSettled}
	s.changes.seed = maphash.MakeSeed()
	if err := s.loadSummary(); err != nil {
		return nil, errors.Join(err, g.run(db.Close), lock.Close())
	}
	s.applied = *s.summary()
	if s.witness, err = openWitness(fs, dir, s.applied.Saved); err != nil {
		return nil, errors.Join(err, g.run(db.Close), lock.Close())
	}
	merges.start()
	go s.loop()
	return s, nil
}

func (s *store) loadSummary() error {
	loaded := &summary{Format: formatVersion}
	s.durable.Store(loaded)
	text, closer, err := s.db.Get(summaryTable.key(nil))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if err := json.Unmarshal(text, loaded); err != nil {
		return err
	}
	if loaded.Format != formatVersion {
		return fmt.Errorf("it has format %d, and this release reads format %d", loaded.Format, formatVersion)
	}
	return nil
}

// summary returns the last one that is on disk.
func (s *store) summary() *summary { return s.durable.Load() }

// do returns once what run did, and all that it saw, is on disk.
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
		return s.stopped()
	}
}

// repeat does a long job in short steps, so that others get their turn.
func (s *store) repeat(run func(*tx) (more bool)) (err error) {
	for more := true; more && err == nil; {
		err = s.do(func(t *tx) { more = run(t) })
	}
	return err
}

func (s *store) stopped() error {
	if s.err != nil {
		return api.Errorf(Stopped, "the outbox's store has failed: %v", s.err)
	}
	return api.Errorf(Stopped, "the outbox is closed")
}

// loop stops at the first error, since after a failed sync only a restart can tell what is on disk.
// So that nothing is written after one, a group is applied only once the one before it is synced.
func (s *store) loop() {
	defer close(s.done)
	var (
		open    *group
		syncing chan error // nil unless a sync is under way
	)
	for s.err == nil {
		steps := s.steps
		if open != nil && open.full() {
			steps = nil
		}
		if open != nil && syncing == nil && len(steps) == 0 {
			syncing, s.err = s.commit(open)
			open = nil
			continue
		}
		select {
		case next := <-steps:
			if open == nil {
				open = s.begin()
			}
			next.run(&open.tx)
			open.steps = append(open.steps, next)
		case s.err = <-syncing:
			syncing = nil
		case <-s.guard.failed:
			s.err = s.guard.err
		case <-s.quit:
			if syncing != nil {
				s.err = <-syncing
			}
			return
		}
	}
}

func (s *store) begin() *group {
	batch := s.db.NewIndexedBatch()
	return &group{tx: tx{
		summary: s.applied, view: view{reader: batch}, batch: batch, now: time.Now().UTC().Truncate(time.Millisecond),
		number: s.transactions.Load() + 1, changes: &s.changes,
	}}
}

// commit applies a group, and answers its steps in the background once that is synced.
func (s *store) commit(g *group) (synced chan error, err error) {
	changed, err := s.apply(&g.tx)
	if err != nil {
		return nil, err
	}
	s.applied = g.summary
	s.transactions.Store(g.number)
	synced = make(chan error, 1)
	go func() {
		if changed {
			if g.fail(s.guard.run(g.batch.SyncWait)); g.err == nil {
				g.fail(s.witness.record(g.Saved))
			}
		}
		if err := cmp.Or(g.err, g.batch.Close(), s.files.check()); err != nil {
			synced <- err
			return
		}
		s.durable.Store(new(g.summary))
		synced <- nil
		for _, step := range g.steps {
			close(step.synced)
		}
		s.onSettled(g.settled)
	}()
	return synced, nil
}

func (s *store) apply(t *tx) (changed bool, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			fatal, ok := cause.(storeFailure)
			if !ok {
				panic(cause)
			}
			err = fatal
		}
	}()
	t.findOldest()
	if changed = !t.batch.Empty() || t.summary != s.applied; changed && t.err == nil {
		t.Saved++
		text, err := json.Marshal(t.summary)
		t.fail(err)
		if t.set(summaryTable.key(nil), text); t.err == nil {
			t.fail(s.guard.run(func() error { return s.db.ApplyNoSyncWait(t.batch, pebble.Sync) }))
		}
	}
	return changed, t.err
}

func (s *store) close() error {
	close(s.quit)
	<-s.done
	s.closing.Lock()
	defer s.closing.Unlock()
	s.closed = true
	return cmp.Or(s.err, s.guard.run(s.db.Close), s.witness.close(), s.lock.Close())
}

// storeLog keeps Pebble's routine messages out of the log.
type storeLog struct {
	*slog.Logger
	guard *guard
	// failures are spaced out, since Pebble tries a failed flush again at once.
	failures *rate.Sometimes
}

// storeFailure is the panic with which Fatalf ends, since Pebble does not allow it to return.
type storeFailure struct{ error }

func (l storeLog) Infof(format string, args ...any) { l.Debug(fmt.Sprintf(format, args...)) }
func (l storeLog) Errorf(format string, args ...any) {
	l.failures.Do(func() { l.Error(fmt.Sprintf(format, args...)) })
}

// Fatalf may not return, so it parks its goroutine for good.
func (l storeLog) Fatalf(format string, args ...any) {
	l.guard.trip(fmt.Errorf(format, args...))
	select {}
}
