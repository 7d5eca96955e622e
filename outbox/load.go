package outbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"

	"github.com/weirlog/weir/outbox/internal/mirror"
	"github.com/weirlog/weir/outbox/internal/refindex"
)

// numbersOf returns the numbers of one kind of file, in rising order.
func numbersOf(kind string, names []string) (numbers []uint32) {
	for _, name := range names {
		if parts := storeFile.FindStringSubmatch(name); parts != nil && parts[2] == kind {
			if number, err := strconv.ParseUint(parts[1], 10, 32); err == nil {
				numbers = append(numbers, uint32(number))
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// openStore reads the newest catalog and the journals since, and starts the loop.
// If there is no catalog and mayBeNew, it makes an empty store.
func openStore(f *folder, cfg *Config, mayBeNew bool, onSettled func([]string)) (*store, error) {
	s := &store{
		sizes: cfg.sizes, clock: cfg.clock, folder: f, log: cfg.Log, onSettled: onSettled,
		notice: forgottenNotice(f, cfg.Log), overtaken: overtakenNotice(f, cfg.Log), reversed: reversedNotice(f, cfg.Log),
		chunks: chunkSet{payloads: map[uint32]int64{}}, references: references{recent: map[[2]uint64]recentRow{}},
		steps: make(chan step, groupSteps), done: make(chan struct{}), ended: make(chan struct{}), stalled: make(chan struct{}),
	}
	err := s.load(mayBeNew)
	if err == nil {
		err = s.checkpointNow()
	}
	if err != nil {
		return nil, errors.Join(withAdvice(err), s.closeFiles())
	}
	s.checkpointWanted = s.indexable() > s.references.indexed || slices.ContainsFunc(s.references.indexes, (*refindex.Index).Damaged)
	s.start()
	return s, nil
}

func (s *store) load(mayBeNew bool) error {
	names, err := s.folder.List()
	if err != nil {
		return err
	}
	if err := errors.Join(s.notice.read(), s.overtaken.read(), s.reversed.read()); err != nil {
		return err
	}
	for _, number := range slices.Backward(numbersOf("catalog", names)) {
		text, damaged, err := mirror.Read(s.folder, catalogName(number), true)
		if errors.Is(err, mirror.ErrDamaged) {
			continue // if its checkpoint was cut short, the one before it is still there
		} else if err != nil {
			return err
		}
		if damaged != "" {
			s.noteMended(damaged)
		}
		t := s.begin()
		t.fail(t.adopt(text, names))
		t.replay(number, names)
		t.findOldestStuck()
		s.applied = t.summary
		return t.err
	}
	if !mayBeNew {
		return errNoStore
	}
	s.references.secret = [2]uint64{rand.Uint64(), rand.Uint64()}
	return nil
}

// adopt takes the store's state from a catalog.
func (t *tx) adopt(text []byte, names []string) error {
	var c catalog
	if err := json.Unmarshal(text, &c); c.Format < 2 || c.Format > formatVersion {
		return fmt.Errorf("it has format %d, and this release reads formats up to %d", c.Format, formatVersion)
	} else if err != nil {
		return err
	}
	s := t.store
	t.summary, s.references.secret, s.references.indexed = c.Summary, c.Secret, c.Indexed
	for _, entry := range c.Chunks {
		t.chunks.list = append(t.chunks.list, &chunk{chunkEntry: entry})
		for _, p := range entry.Payloads {
			t.chunks.payloads[p.Journal] += p.Count
		}
		for _, name := range mirror.Names(entry.name()) {
			if _, found := slices.BinarySearch(names, name); !found {
				s.unscrubbed = append(s.unscrubbed, entry.Number)
			}
		}
	}
	for _, b := range t.chunks.list {
		if b.Number >= c.Indexed {
			for r := range t.open(b).all() {
				s.references.add(r, b.Number)
			}
		}
	}
	for _, span := range spansFor(c.Indexed, t.chunks.list) {
		index := refindex.New(s.folder, span, s.chunkRows, s.salt())
		if err := index.Open(); err != nil {
			return err
		}
		s.references.indexes = append(s.references.indexes, index)
	}
	return nil
}

// replay applies the journals from the catalog's own on.
func (t *tx) replay(first uint32, names []string) {
	s, journals := t.store, numbersOf("journal", names)
	lacksChanges := func(journal uint32) {
		t.postNotice("Both copies of %s are missing, or lack some of the outbox's latest changes.", journalName(journal))
		t.Outdated = t.Upgrade.Since.IsZero()
	}
	if s.journalNumber = first; !slices.Contains(journals, first) {
		lacksChanges(first)
	}
	for _, number := range journals {
		if number < first || t.err != nil {
			continue
		}
		s.journalNumber = number
		frames, mended, err := mirror.Recover(s.folder, journalName(number), s.salt(), t.Frames)
		t.fail(err)
		for _, name := range mended {
			s.noteMended(name)
		}
		for _, frame := range frames {
			if frame.Number != t.Frames+1 {
				lacksChanges(number)
			}
			if len(frame.Changes) == 0 {
				t.Frames = frame.Number - 1
				continue
			}
			changes, err := s2.Decode(nil, frame.Changes)
			t.fail(err)
			t.apply(changes)
			t.Frames = frame.Number
		}
	}
	for _, number := range numbersOf("tip", names) {
		if number >= first && t.lacksEnd(number) {
			lacksChanges(number)
		}
	}
	for _, number := range numbersOf("cancels", names) {
		if number >= first && t.cancelAgain(number) {
			lacksChanges(number)
		}
	}
	t.findOldest()
}
