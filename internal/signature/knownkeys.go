package signature

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	// mostSmallTables take 112 MiB.
	mostSmallTables = 1 << 16
	// offersForATry spares the allocator when keys are too many to keep. Those that sign often still get in soon.
	offersForATry = 16
)

// smallTable is what any key needs for a check. Once it is kept, only next and used change.
type smallTable struct {
	next    atomic.Pointer[smallTable] // is first, so that the collector reads no further
	key     [32]byte
	used    atomic.Bool // by a genuine signature, since the hand last passed
	onCurve bool
	entries [smallEntries]entry
}

func (t *smallTable) use() {
	if !t.used.Load() { // a store would take the line from the other cores
		t.used.Store(true)
	}
}

func (t *smallTable) clone() *smallTable {
	return &smallTable{key: t.key, onCurve: t.onCurve, entries: t.entries}
}

// knownKeys keeps the small tables of the keys that have signed lately. Only a genuine signature brings a table in,
// keeps it, or moves another toward the way out, so a forger changes nothing. Readers take no lock.
type knownKeys struct {
	seed   maphash.Seed // is secret, so nobody can make a chain long
	chains []atomic.Pointer[smallTable]

	mu sync.Mutex
	// Once the ring is full, a hand goes round it, and replaces the tables that were not used since it last passed.
	ring         []*smallTable
	most         int
	hand, offers int
}

// newKnownKeys takes a power of two.
func newKnownKeys(most int) *knownKeys {
	return &knownKeys{seed: maphash.MakeSeed(), chains: make([]atomic.Pointer[smallTable], 2*most), most: most}
}

func (k *knownKeys) chain(key *[32]byte) *atomic.Pointer[smallTable] {
	return &k.chains[maphash.Bytes(k.seed, key[:])&uint64(len(k.chains)-1)]
}

// firstWith follows a chain to the table of a key, if it has one.
func firstWith(key *[32]byte, t *smallTable) *smallTable {
	for t != nil && t.key != *key {
		t = t.next.Load()
	}
	return t
}

// find gives each job its key's table, or nil. It has short loops, in which the waits for memory overlap.
func (k *knownKeys) find(jobs []job) {
	var chains [groupSize]*atomic.Pointer[smallTable]
	for i := range jobs {
		chains[i] = k.chain(jobs[i].Key)
	}
	for i := range jobs {
		jobs[i].small = chains[i].Load()
	}
	for i := range jobs {
		jobs[i].small = firstWith(jobs[i].Key, jobs[i].small)
	}
}

// offer may keep copies of the tables that have been used. It passes them over rather than wait.
func (k *knownKeys) offer(tables []smallTable) {
	if len(tables) == 0 || !k.mu.TryLock() {
		return
	}
	defer k.mu.Unlock()
	for i := range tables {
		t := &tables[i]
		chain := k.chain(&t.key)
		if !t.used.Load() || firstWith(&t.key, chain.Load()) != nil {
			continue
		}
		if place := k.makeRoom(); place != nil {
			*place = t.clone()
			(*place).next.Store(chain.Load())
			chain.Store(*place)
		}
	}
}

// makeRoom returns a free place in the ring, or nil.
func (k *knownKeys) makeRoom() **smallTable {
	if len(k.ring) < k.most {
		k.ring = append(k.ring, nil)
		return &k.ring[len(k.ring)-1]
	}
	if k.offers++; k.offers%offersForATry != 0 {
		return nil
	}
	k.hand = (k.hand + 1) % len(k.ring)
	old := k.ring[k.hand]
	if old.used.Swap(false) {
		return nil
	}
	link := k.chain(&old.key)
	for link.Load() != old {
		link = &link.Load().next
	}
	link.Store(old.next.Load()) // a reader that holds the old table can still use it, and go on from it
	return &k.ring[k.hand]
}
