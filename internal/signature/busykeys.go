package signature

import (
	"maps"
	"sync"
	"sync/atomic"
)

const (
	mostLargeTables = 64
	// A large table costs as much as 100 to 400 checks from a small one, so no traffic can waste over 5% on them.
	checksForALargeTable = 8192
)

// keyTables has a large table only for a busy key.
type keyTables struct {
	small *smallTable
	large []entry
}

// busyKeys gives large tables to the keys that sign most. Only genuine signatures count, so a forger changes nothing.
type busyKeys struct {
	tables atomic.Pointer[map[[32]byte]keyTables] // is replaced, and never changed

	mu sync.Mutex
	// Keys with the same first byte share a count, which only one that outnumbers the rest can raise.
	counts [256]struct {
		key  [32]byte
		lead int
	}
	oldestFirst [][32]byte
}

func (b *busyKeys) current() map[[32]byte]keyTables {
	if tables := b.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

// count takes checked jobs whose keys are not busy. It passes them over rather than wait.
func (b *busyKeys) count(jobs []job) {
	if len(jobs) == 0 || !b.mu.TryLock() {
		return
	}
	defer b.mu.Unlock()
	for _, c := range jobs {
		switch count := &b.counts[c.Key[0]]; {
		case !c.Genuine:
		case count.lead > 0 && count.key != *c.Key:
			count.lead--
		case count.lead+1 < checksForALargeTable:
			count.key, count.lead = *c.Key, count.lead+1
		default:
			count.lead = 0
			b.add(c.small)
		}
	}
}

// add makes room by dropping the oldest table. If that key is still busy, it soon gets another.
func (b *busyKeys) add(small *smallTable) {
	key := &small.key
	if b.current()[*key].large != nil {
		return
	}
	tables := map[[32]byte]keyTables{*key: {small.clone(), newTable(busyComb, key)}}
	maps.Copy(tables, b.current())
	if b.oldestFirst = append(b.oldestFirst, *key); len(b.oldestFirst) > mostLargeTables {
		delete(tables, b.oldestFirst[0])
		b.oldestFirst = b.oldestFirst[1:]
	}
	b.tables.Store(&tables)
}
