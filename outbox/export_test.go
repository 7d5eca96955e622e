package outbox

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Create is the package's, on the configuration's disk.
func (c Config) Create() error { return create(c) }

// On returns the configuration with another disk for the store.
func (c Config) On(fs disk.FS) Config {
	c.wrap = func(disk.FS) disk.FS { return fs }
	return c
}

// Through returns the configuration with a layer over the store's disk.
func (c Config) Through(wrap func(disk.FS) disk.FS) Config {
	below := c.wrap
	c.wrap = func(fs disk.FS) disk.FS {
		if below != nil {
			fs = below(fs)
		}
		return wrap(fs)
	}
	return c
}

// Small makes a few dozen transfers call for checkpoints and an index.
func (c Config) Small() Config { return c.Sized(4, 3000) }

// Sized returns the configuration with other sizes of chunks and journals.
func (c Config) Sized(chunkRows int, journalBytes int64) Config {
	c.sizes = sizes{chunkRows, journalBytes}
	return c
}

// Still calls use at a moment when the store's files are not changing.
func (o *Outbox) Still(use func()) error {
	return o.store.repeat(func(t *tx) (more bool) {
		if more = t.store.checkpointing != nil; !more {
			use()
		}
		return more
	})
}

// WithClock returns the configuration with another wall clock.
func (c Config) WithClock(now func() time.Time) Config {
	c.clock = now
	return c
}

// InMemory counts the chunks and the references that the store holds in memory.
func (o *Outbox) InMemory() (chunks, references int, err error) {
	err = o.store.do(func(t *tx) { chunks, references = len(t.chunks.loaded), len(t.store.references.recent) })
	return chunks, references, err
}

// Holds reports whether the store has a row for a reference.
func (o *Outbox) Holds(reference string) (found bool) {
	return o.store.do(func(t *tx) { _, found = t.find(reference) }) == nil && found
}

// OldRow is a transfer as release 0.4.0 stored it. Its payload is its reference.
type OldRow struct {
	Transfer
	Renewed, FirstLeft, Withdrawn bool
}

// CreateOld makes a store that is yet to be migrated, from rows and the JSON of that release's facts.
func (c Config) CreateOld(rows []OldRow, facts string) error {
	if err := c.complete(); err != nil {
		return err
	}
	f, err := openFolder(&c)
	if err != nil {
		return err
	}
	s, err := openStore(f, &c, true, func([]string) {})
	if err != nil {
		return err
	}
	err = s.do(func(t *tx) {
		t.fail(json.Unmarshal([]byte(facts), &t.facts))
		for _, old := range rows {
			r := row{Transfer: old.Transfer, key: rowKey(old.ID), digest: digestOf([]byte(old.Reference)), renewed: old.Renewed, firstLeft: old.FirstLeft}
			e := event{kind: onImported, imported: &r}
			if r.State != Cancelled {
				e.payload = []byte(old.Reference)
			}
			if t.step(row{}, e); old.Withdrawn {
				_, stored := t.locate(r.key)
				stored[17] |= withdrawnBit
			}
		}
	})
	return errors.Join(err, s.close(), f.close())
}

// BeginLosslessRecovery leaves the store as a crash does in the middle of following a growth.
func (o *Outbox) BeginLosslessRecovery(last uint64) error {
	return o.store.do(func(t *tx) { t.RecoverFrom, t.DoubtFrom = last+1, last+1 })
}
