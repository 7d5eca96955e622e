package signature

import (
	"maps"
	"sync"
	"sync/atomic"
)

const (
	mostTables = 64
	// A table costs as much as some 25 checks, so no traffic can waste much over 1% on them.
	checksForATable = 2048
)

// busyKeys gives tables to the keys that sign most. Only genuine signatures count, so a forger changes nothing.
type busyKeys struct {
	tables atomic.Pointer[map[[32]byte]*table] // is replaced, and never changed

	mu sync.Mutex
	// Keys with the same first byte share a count, which only one that outnumbers the rest can raise.
	counts [256]struct {
		key  [32]byte
		lead int
	}
	oldestFirst [][32]byte
}

func (b *busyKeys) current() map[[32]byte]*table {
	if tables := b.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

// count takes verifications that have been checked without tables. It passes them over rather than wait.
func (b *busyKeys) count(verifications []*Verification) {
	if len(verifications) == 0 || !b.mu.TryLock() {
		return
	}
	defer b.mu.Unlock()
	for _, c := range verifications {
		switch count := &b.counts[c.Key[0]]; {
		case !c.Genuine:
		case count.lead > 0 && count.key != *c.Key:
			count.lead--
		case count.lead+1 < checksForATable:
			count.key, count.lead = *c.Key, count.lead+1
		default:
			count.lead = 0
			b.add(c.Key)
		}
	}
}

// add makes room by dropping the oldest table. If that key is still busy, it soon gets another.
func (b *busyKeys) add(key *[32]byte) {
	if b.current()[*key] != nil {
		return
	}
	tables := map[[32]byte]*table{*key: newNegatedTable(key, keyBits)}
	maps.Copy(tables, b.current())
	if b.oldestFirst = append(b.oldestFirst, *key); len(b.oldestFirst) > mostTables {
		delete(tables, b.oldestFirst[0])
		b.oldestFirst = b.oldestFirst[1:]
	}
	b.tables.Store(&tables)
}
