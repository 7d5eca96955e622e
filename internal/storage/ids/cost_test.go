//go:build extras

package ids

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// undecided commits a key, and gives 1 if it would have needed a Find.
func (n *node) undecided(key record.Key) (count int) {
	if !n.IsNew(key) {
		count++
	}
	n.history.commit(key)
	n.settle(Idle)
	return count
}

// Each case runs far past the reach of the filters and through restarts, with
// one write a second from each of four gateways.
func TestTimeOrderedIDsNeedNoFind(t *testing.T) {
	const hour, year = 3600_000, 365 * 24 * 3600_000
	usual := func(now uint64, _ int) uint64 { return now }
	for _, c := range []struct {
		name string
		// clock gives the time in gateway 1's nth ID, or notTimed.
		clock func(now uint64, n int) uint64
	}{
		{"in order", usual},
		{"an outbox that is hours behind", func(_ uint64, n int) uint64 { return epochMillis + uint64(n)*400 }},
		{"one random ID, then an outbox", func(_ uint64, n int) uint64 {
			if n == 10 {
				return notTimed
			}
			return epochMillis + uint64(n)*400
		}},
		{"a clock that was years fast", func(now uint64, n int) uint64 {
			if n > 10 && n < 500 {
				return now + 30*year
			}
			return now
		}},
		{"a clock that stays fast", func(now uint64, _ int) uint64 { return now + hour }},
		{"a clock that stays slow", func(now uint64, _ int) uint64 { return now - hour }},
	} {
		t.Run(c.name, func(t *testing.T) {
			n, rng := newNode(t, newHistory(), Options{Span: 64}), seeded(1)
			const seconds = 10_000
			var undecided int
			for second := range seconds {
				now := epochMillis + uint64(second)*1000
				for gateway := uint32(1); gateway <= 4; gateway++ {
					key := record.Key{Gateway: gateway, ID: randomID(rng.Uint64(), rng.Uint64())}
					if gateway != 1 {
						key.ID = timedID(now-rng.Uint64N(3000), rng.Uint64(), rng.Uint64())
					} else if millis := c.clock(now, second); millis != notTimed {
						key.ID = timedID(millis, rng.Uint64(), rng.Uint64())
					}
					undecided += n.undecided(key)
				}
				if second%3000 == 0 {
					n.sealAndTrim(n.Covered() / 2)
					n.open()
					n.settle(Idle)
				}
			}
			if undecided > seconds/100 {
				t.Fatalf("%d of %d writes needed a Find", undecided, 4*seconds)
			}
		})
	}
}

func TestFiltersSpareMostRandomIDs(t *testing.T) {
	n, rng := newNode(t, newHistory(), Options{Span: 1024}), seeded(1)
	const writes = 40 * 1024
	var undecided int
	for i := range writes {
		undecided += n.undecided(record.Key{Gateway: 1, ID: randomID(rng.Uint64(), rng.Uint64())})
		if i == writes/2 {
			n.sealAndTrim(writes / 4)
			n.open()
			n.settle(Idle)
		}
	}
	if undecided > writes/16 {
		t.Fatalf("%d of %d writes needed a Find", undecided, writes)
	}
}

// With the default span, these limits are in MiB.
func TestMemoryDoesNotGrowWithHistory(t *testing.T) {
	random := func(rng *rand.Rand, _ uint64) record.Key {
		return record.Key{Gateway: 1, ID: randomID(rng.Uint64(), rng.Uint64())}
	}
	outboxes := func(paces ...uint64) func(*rand.Rand, uint64) record.Key {
		return func(rng *rand.Rand, position uint64) record.Key {
			return record.Key{Gateway: 1, ID: timedID(epochMillis+position*paces[position%uint64(len(paces))], rng.Uint64(), rng.Uint64())}
		}
	}
	for name, c := range map[string]struct {
		key         func(*rand.Rand, uint64) record.Key
		span, limit uint64
	}{
		"in order":         {outboxes(3), 64, 64},
		"mixed":            {mixedKey, 16, 416}, // its late IDs keep one more filter
		"random":           {random, 16, 384},
		"a lagging outbox": {outboxes(30, 10), 64, 4 * 384},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, newHistory(), Options{Span: int(c.span)})
			var most uint64
			for rng := seeded(1); n.history.last() < (maxBareGroups+2)*bareSpans*c.span; {
				for target := n.history.last() + c.span; n.history.last() < target; {
					n.history.commit(c.key(rng, n.history.last()+1))
				}
				n.settle(Idle)
				var bare, filtered uint64
				for _, g := range n.view.Load().groups {
					if g.filter == nil {
						bare++
					} else {
						filtered += uint64(len(g.filter)-1) * filterBlockBytes // the last block rounds it up
					}
				}
				if most = max(most, filtered); bare > maxBareGroups || filtered > c.limit*c.span {
					t.Fatalf("%d bare groups and %d bytes of filters at %d", bare, filtered, n.Covered())
				}
			}
			t.Logf("filters reached %d of %d", most/c.span, c.limit)
			n.checkEvery(37)
		})
	}
}

// A random ID is looked up in every run that holds any. Runs that hold none cost only a read at each start.
func TestRunsStayFewAtSixtyBillionKeys(t *testing.T) {
	const spans = 60_000_000_000 / DefaultSpan // here of one key each
	randomEvery := func(spans uint64) func(*rand.Rand, uint64) record.Key {
		return func(rng *rand.Rand, position uint64) record.Key {
			if position%spans == 0 {
				return record.Key{Gateway: 2, ID: randomID(rng.Uint64(), rng.Uint64())}
			}
			return record.Key{Gateway: 1, ID: timedID(uint64(dateAt(position)), rng.Uint64(), rng.Uint64())}
		}
	}
	for name, c := range map[string]struct {
		key      func(*rand.Rand, uint64) record.Key
		spans    uint64
		mostRuns int
	}{
		"all kinds":               {mixedKey, spans, 256},
		"random IDs now and then": {randomEvery(20), spans, 2 * 256},
		"no random IDs":           {randomEvery(spans), spans / 8, spans / 8 / (mergeRatio - 1)}, // an eighth, to be quick
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNode(t, newHistory(), Options{Span: 1})
			for rng := seeded(1); n.history.last() < c.spans; n.settle(Idle) {
				for target := n.history.last() + 8; n.history.last() < target; {
					n.history.commit(c.key(rng, n.history.last()+1))
				}
			}
			withRandomIDs := slices.DeleteFunc(n.view.Load().tiling.runs(), func(r *run) bool { return !r.cover.holdsUntimed() })
			if files := len(n.files(filePrefix)); files > c.mostRuns || len(withRandomIDs) > 256 {
				t.Fatalf("%d files, and %d with random IDs", files, len(withRandomIDs))
			}
		})
	}
}

// A run of the default span has pages of links, which those of small tests lack.
func TestFullSizedRuns(t *testing.T) {
	log := newTraffic(35_000, upToSecondsLate)
	x, err := Open(memdisk.New(), log, Options{})
	must(t, err)
	for position := uint64(1); position <= DefaultSpan; position++ {
		x.addKey(position, log.key(position))
	}
	for _, c := range []struct {
		seal        uint64
		bytesPerKey float64
	}{{0, 5.1}, {DefaultSpan, 23.5}} {
		for x.Seal(c.seal); x.Urgency() != Idle; {
			_, err := x.Work(stepBytes, true)
			must(t, err)
		}
		if got := float64(x.Stats().Bytes) / DefaultSpan; got > c.bytesPerKey {
			t.Errorf("%.2f bytes a key when sealed through %d", got, c.seal)
		}
		for position := uint64(1); position <= DefaultSpan; position += 499 {
			if match, err := x.Find(log.key(position), log.payload[:]); err != nil || match != (Match{Position: position, SamePayload: true}) {
				t.Fatalf("the key at %d gave %v, %v", position, match, err)
			}
		}
		must(t, x.Verify())
	}
}

func TestFiltersLastWhileAHeavyOutboxFallsBehindAndThenGo(t *testing.T) {
	const span, spans = 512, 800
	n, rng := newNode(t, newHistory(), Options{Span: span}), seeded(1)
	var undecided int
	send := func(millis uint64) {
		heads, isNew := make([]record.Head, batchKeys), make([]bool, batchKeys)
		for i := range heads {
			heads[i].Key = record.Key{Gateway: 1, ID: timedID(epochMillis+millis, rng.Uint64(), rng.Uint64())}
		}
		n.AreNew(heads, isNew)
		for i := range heads {
			if n.history.commit(heads[i].Key); !isNew[i] {
				undecided++
			}
		}
		n.settle(Spare)
	}
	var now uint64
	for ; n.Covered() < spans*span; now += 300 {
		send(now)
		send(now * 2 / 3)
	}
	if undecided > spans*span/200 {
		t.Errorf("%d of %d writes needed a Find", undecided, n.Covered())
	}
	for ; n.Covered() < (spans+2*filteredSpans)*span; now += 300 {
		send(now)
	}
	groups := n.view.Load().groups
	if reach := n.Covered() - groups[slices.IndexFunc(groups, func(g *group) bool { return g.filter != nil })].first; reach > 2*filteredHistory*span {
		t.Errorf("filters still cover %d keys", reach)
	}
}
