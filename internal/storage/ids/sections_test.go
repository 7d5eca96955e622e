package ids

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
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
