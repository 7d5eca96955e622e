package ingress

import (
	"sync"
	"sync/atomic"
)

const (
	// A table has 8 MiB, so that about one attempt in 2,000 finds its line full.
	attemptLineBits = 17
	// An entry counts in the generation of its stamp and the next two.
	attemptGenerations = 3
	stampBits          = 16
)

// attemptTable is a multiset of keys, which any goroutine may use. Each operation touches one line of the processor's
// cache. Nothing is cleared, since an entry goes stale by itself.
type attemptTable struct {
	lines      *[1 << attemptLineBits]attemptLine
	generation atomic.Uint32

	mu      sync.Mutex
	spilled map[attemptKey]spilledAttempts // those whose lines were full
}

type attemptLine struct {
	entries [7]atomic.Uint64
	// spill is an entry that is live while any of the line's keys may have been spilled.
	spill atomic.Uint64
}

type spilledAttempts struct {
	copies int
	stamp  uint16
}

func newAttemptTable() attemptTable {
	return attemptTable{lines: new([1 << attemptLineBits]attemptLine), spilled: map[attemptKey]spilledAttempts{}}
}

// entryOf has the low bits of a key, and a stamp. Zero is no entry.
func entryOf(key attemptKey, stamp uint16) uint64 { return uint64(key)<<stampBits | uint64(stamp) }

func isLive(entry uint64, now uint16) bool {
	return entry != 0 && now+1-uint16(entry) <= attemptGenerations // the next may have begun since now was read
}

func isOf(entry uint64, key attemptKey, now uint16) bool {
	return (entry^entryOf(key, 0))>>stampBits == 0 && isLive(entry, now)
}

func (t *attemptTable) now() uint16 { return uint16(t.generation.Load()) }

func (t *attemptTable) line(key attemptKey) *attemptLine { return &t.lines[key>>(64-attemptLineBits)] }

func (t *attemptTable) add(key attemptKey) {
	line, now := t.line(key), t.now()
	t.renew(key, now) // so that it is all the same which copy a removal takes
	for i := range line.entries {
		if entry := line.entries[i].Load(); !isLive(entry, now) && line.entries[i].CompareAndSwap(entry, entryOf(key, now)) {
			return
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now = t.now()
	t.spilled[key] = spilledAttempts{t.spilled[key].copies + 1, now}
	line.spill.Store(entryOf(key, now))
}

// renew raises the stamp of a key's copies.
func (t *attemptTable) renew(key attemptKey, stamp uint16) {
	line, now := t.line(key), t.now()
	for i := range line.entries {
		if entry := line.entries[i].Load(); isOf(entry, key, now) && int16(stamp-uint16(entry)) > 0 {
			line.entries[i].CompareAndSwap(entry, entryOf(key, stamp))
		}
	}
	t.changeSpilled(key, func(s *spilledAttempts) {
		s.stamp = t.now()
		line.spill.Store(entryOf(key, s.stamp))
	})
}

// remove takes one copy of a key. It looks in the same order as has, which therefore cannot miss one that stays.
func (t *attemptTable) remove(key attemptKey) {
	line, now := t.line(key), t.now()
	for i := range line.entries {
		for entry := line.entries[i].Load(); isOf(entry, key, now); entry = line.entries[i].Load() {
			if line.entries[i].CompareAndSwap(entry, 0) {
				return
			}
		}
	}
	t.changeSpilled(key, func(s *spilledAttempts) { s.copies-- })
}

func (t *attemptTable) has(key attemptKey) bool {
	line, now := t.line(key), t.now()
	for i := range line.entries {
		if isOf(line.entries[i].Load(), key, now) {
			return true
		}
	}
	return t.changeSpilled(key, func(*spilledAttempts) {})
}

// mayHave goes by the high half of a key alone.
func (t *attemptTable) mayHave(key attemptKey) bool {
	line := t.line(key)
	for i := range line.entries {
		if (line.entries[i].Load()^entryOf(key, 0))>>(32+stampBits) == 0 {
			return true
		}
	}
	return isLive(line.spill.Load(), t.now())
}

// changeSpilled reports whether the key has been spilled.
func (t *attemptTable) changeSpilled(key attemptKey, change func(*spilledAttempts)) bool {
	if !isLive(t.line(key).spill.Load(), t.now()) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s, found := t.spilled[key]
	if !found {
		return false
	}
	if change(&s); s.copies > 0 {
		t.spilled[key] = s
	} else {
		delete(t.spilled, key)
	}
	return true
}

// advance begins the next generation.
func (t *attemptTable) advance() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := uint16(t.generation.Add(1))
	for key, s := range t.spilled {
		if now-s.stamp >= attemptGenerations {
			delete(t.spilled, key)
		}
	}
}
