package ids

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// countedReads is a folder that counts the reads of its files.
type countedReads struct {
	disk.FS
	reads, bytes atomic.Int64
}

type countedFile struct {
	disk.File
	folder *countedReads
}

func (c *countedReads) Open(name string) (disk.File, error) {
	file, err := c.FS.Open(name)
	return countedFile{file, c}, err
}

func (f countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.folder.reads.Add(1)
	f.folder.bytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// twoOutboxes is one gateway that has written a history in order. Then half of its writes
// come from a backlog, whose IDs fall between those of the history, from a tenth of the way in.
type twoOutboxes struct {
	span, history, drain uint64
	sealed, merged       bool
}

// backlogCost is for each ID of the backlog.
type backlogCost struct{ lookups, reads, bytes, loopNanos float64 }

func (w twoOutboxes) String() string { return fmt.Sprintf("sealed=%v,merged=%v", w.sealed, w.merged) }

func (w twoOutboxes) variants() (all []twoOutboxes) {
	for i := range 4 {
		w.sealed, w.merged = i >= 2, i%2 == 1
		all = append(all, w)
	}
	return all
}

func (w twoOutboxes) run(t testing.TB, fs disk.FS) (cost backlogCost) {
	history := w.history / writesPerMilli
	log := &traffic{gateways: []uint32{1}, ids: func(_ uint32, elapsed, random uint64) uint64 {
		if elapsed <= history {
			return 0
		}
		return random % 2 * (history - history/10)
	}}
	// With a small span, time passes that much faster, so that a run covers as much of it.
	log.speed = DefaultSpan / w.span
	folder := &countedReads{FS: fs}
	x, err := Open(folder, log, Options{Span: int(w.span)})
	must(t, err)
	defer x.Close()
	for position := uint64(1); position <= w.history+w.drain; position++ {
		key := log.key(position)
		if position > w.history {
			began := time.Now()
			isNew := x.IsNew(key)
			if cost.loopNanos += float64(time.Since(began)) / 2; !isNew {
				reads, bytes := folder.reads.Load(), folder.bytes.Load()
				if match, err := x.Find(key, nil); err != nil || match != (Match{}) {
					t.Fatalf("a new key gave %v, %v", match, err)
				}
				cost.lookups++
				cost.reads += float64(folder.reads.Load() - reads)
				cost.bytes += float64(folder.bytes.Load() - bytes)
			}
			// The filters that the backlog has caused must hide none of the keys that it falls between.
			if old := position - w.history + w.history/10; position%499 == 0 {
				if match, err := x.Find(log.key(old), nil); err != nil || match.Position != old || x.IsNew(log.key(old)) {
					t.Fatalf("the key at %d gave %v, %v, or passed for new", old, match, err)
				}
			}
		}
		if x.addKey(position, key); position%(w.span/4) != 0 {
			continue
		}
		if w.sealed && position > 3*w.span { // about a minute's retention
			x.Seal(position - 3*w.span)
		}
		for spare := w.merged && position <= w.history; x.Urgency() > Spare || spare && x.Urgency() == Spare; {
			_, err := x.Work(stepBytes, spare)
			must(t, err)
		}
	}
	ids := float64(w.drain / 2)
	cost = backlogCost{cost.lookups / ids, cost.reads / ids, cost.bytes / ids, cost.loopNanos / ids}
	if cost.lookups > 0.025 || cost.reads > 0.04 { // a false hit reads three pages of the largest runs
		t.Errorf("each ID of the backlog cost %+v", cost)
	}
	return cost
}

func TestABacklogBetweenOldIDsNeedsFewReads(t *testing.T) {
	const span = 1 << 13
	for _, w := range (twoOutboxes{span: span, history: 100 * span, drain: 40 * span}).variants() {
		t.Run(w.String(), func(t *testing.T) {
			t.Parallel()
			w.run(t, memdisk.New())
		})
	}
}

// The runs here are large enough to have several sections, which those of TestModel are not.
func TestNoSectionHidesAKey(t *testing.T) {
	for seed := range max(*modelSeeds/10, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const span, writes = 512, 150_000
			rng, h := seeded(seed), newHistory()
			h.voidsInTen = seed % 3
			keyNear := func(position uint64) record.Key {
				return record.Key{Gateway: 1 + rng.Uint32N(1+uint32(seed%4)), ID: timedID(uint64(dateAt(position))-rng.Uint64N(50_000), rng.Uint64(), rng.Uint64())}
			}
			for h.last() < writes {
				h.commit(keyNear(h.last() + 1))
			}
			n := newNode(t, h, Options{Span: span, Stagger: rng.Float64()})
			// drain looks up backlogs from several places at once, and returns the most sections that a run then has.
			drain := func() (most int) {
				var lookups sync.WaitGroup
				for range 6 {
					var backlog []record.Key
					for position := 1 + rng.Uint64N(writes/2); position < writes; position += rng.Uint64N(200) {
						backlog = append(backlog, keyNear(position))
					}
					lookups.Go(func() {
						for _, key := range backlog {
							if match, _ := n.Find(key, nil); match.Position != 0 {
								t.Errorf("a new key gave %+v", match)
							}
						}
					})
				}
				lookups.Wait()
				for _, r := range n.view.Load().tiling.runs() {
					most = max(most, len(r.filtered()))
				}
				return most
			}
			check := func(when string, leastSections int) {
				n.settle(Idle)
				n.span = DefaultSpan // which gives the filters room
				if most := drain(); most < leastSections {
					t.Fatalf("%s, no run has over %d sections", when, most)
				}
				n.span = span
				for position := uint64(1); position <= writes; position++ {
					p, hidden := n.probeFor(h.key(position)), n.IsNew(h.key(position))
					for _, in := range n.view.Load().tiling.overlapping(extent{position, position}) {
						key := p.keyIn(in.run)
						// A section that a neighbour overlaps will answer alone once that is dropped.
						hidden = hidden || n.sectionRulesOut(in.run, p, true) || slices.ContainsFunc(in.run.filtered(), func(s *section) bool {
							return s.low.compare(key) <= 0 && key.compare(s.high) <= 0 && !s.filter.mayHold(remix(p.hash))
						})
					}
					if hidden {
						t.Fatalf("%s, the key at %d passes for new", when, position)
					}
				}
				n.checkEvery(97)
			}
			check("in derived runs", 1)
			n.sealAndTrim(writes / 3)
			check("with a part sealed", 1)
			n.sealAndTrim(writes)
			check("in a merged sealed run", 2)

			peer := newNode(t, h, Options{})
			peer.sealAndTrim(writes)
			n.open()
			n.settle(Idle)
			largest := n.view.Load().tiling[0].run
			for range 20 {
				must(t, n.disk.FlipByte(largest.name, rng.Int64N(int64(largest.pages)*pageBytes), 1))
			}
			drain()
			for position := uint64(1); position <= writes; position += 31 {
				_ = n.check(h.key(position), position) // it may fail, but not be wrong
			}
			n.fetchAll(peer, writes)
			check("after a repair", 2)

			h.horizon = writes * 9 / 10
			n.learnHorizon(Plan{})
			check("with most forgotten", 0)
		})
	}
}

// BenchmarkTwoOutboxes counts what the IDs of a backlog cost, when they fall between old IDs of their gateway.
//
//	go test ./internal/storage/ids -run - -bench TwoOutboxes -benchtime 1x -timeout 0 -writes 100000000
func BenchmarkTwoOutboxes(b *testing.B) {
	for _, w := range (twoOutboxes{span: DefaultSpan, history: *benchWrites, drain: *benchWrites / 10}).variants() {
		b.Run(w.String(), func(b *testing.B) {
			for b.Loop() {
				folder, err := disk.OpenDir(b.TempDir())
				must(b, err)
				cost := w.run(b, folder)
				must(b, folder.Close())
				b.ReportMetric(cost.lookups, "lookups/ID")
				b.ReportMetric(cost.reads, "reads/ID")
				b.ReportMetric(cost.bytes, "read-B/ID")
				b.ReportMetric(cost.loopNanos, "IsNew-ns")
			}
		})
	}
}
