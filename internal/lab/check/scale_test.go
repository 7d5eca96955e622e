package check

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

// crowd plays the peak's senders to a ledger: a few heavy ones make 85% of the writes, and 4 in 9 commit.
type crowd struct {
	*world
	random   *rand.PCG
	next     []uint32 // by sender
	position uint64
	unread   []statement
}

const heavySenders = 48

func newCrowd(senders int) *crowd {
	w := &world{}
	w.ledger = NewLedger(senders, oneGateway{}, &w.violations)
	w.log = NewLog(w.ledger, 1, false)
	return &crowd{world: w, random: rand.NewPCG(1, 2), next: make([]uint32, senders)}
}

func (c *crowd) offer(writes int) {
	const readerLag = 100_000
	committed := at(0)
	for range writes {
		noise := c.random.Uint64()
		sender := uint32(noise>>32) % heavySenders
		if noise%100 >= 85 {
			sender = uint32(noise>>32) % uint32(len(c.next))
		}
		a := Attempt{Key: Key{sender, c.next[sender]}, Last: true, Digest: noise}
		c.next[sender]++
		c.ledger.Sending(&a)
		result := &refused
		if noise>>8%9 < 4 {
			c.position++
			c.unread = append(c.unread, statement{a.Key, c.position, a.Digest})
			if result, committed.Position = &committed, c.position; c.position%1000 == 0 {
				result = &unknown
			}
		}
		if c.ledger.Answered(&a, result); len(c.unread) == readerLag {
			c.catchUp()
		}
	}
	c.catchUp()
}

func (c *crowd) catchUp() {
	for _, r := range c.unread {
		c.ledger.Logged(r.key, r.position, r.digest)
	}
	c.unread = c.unread[:0]
}

func TestMemoryDoesNotGrowWithTheRun(t *testing.T) {
	c := newCrowd(100)
	held := func() (pages, questions int) {
		for i := range c.ledger.pairs {
			pages += len(c.ledger.pairs[i].pages)
		}
		for i := range c.ledger.histories {
			questions += len(c.ledger.histories[i].questions)
		}
		return pages, questions
	}
	c.offer(8 * sweepRecords)
	// Only the writes in doubt since the last sweep but one are left.
	if pages, questions := held(); max(pages, questions) > 2*sweepRecords/1000 || c.position < 3*sweepRecords {
		t.Errorf("%d pages and %d questions are left of %d records", pages, questions, c.position)
	}
	if kinds := c.kinds(); kinds != nil {
		t.Errorf("got %q", c.violations.List())
	}
}

func TestADuplicateIsCaughtAfterItsWriteIsForgotten(t *testing.T) {
	w := newWorld()
	for seq := range uint32(4000) {
		w.ledger.generation.Store(seq / 1000)
		w.commit(seq)
	}
	if h := &w.ledger.histories[0]; h.standing(7) != forgotten || h.standing(2100) != placed || len(h.placed) > 2100/64 {
		t.Errorf("it remembers %d words from word %d", len(h.placed), h.firstWord)
	}
	if w.read(7, 4001); !slices.Equal(w.kinds(), []Kind{Duplicate}) {
		t.Errorf("got %q", w.violations.List())
	}
}

func TestAnAcknowledgementMayComeLongAfterItsRecord(t *testing.T) {
	for position, want := range map[uint64][]Kind{1: nil, 2: {WrongPosition}} {
		w := newWorld()
		a := w.send(0)
		w.read(0, 1)
		w.ledger.pairs.evict(found, 0, 2, w.ledger.unpaired)
		if w.answer(a, at(position)); !slices.Equal(w.kinds(), want) {
			t.Errorf("at %d, got %q", position, w.violations.List())
		}
	}
}

func TestJoinedChunksStillTellLogsApart(t *testing.T) {
	read := func(swapped uint32) []Chunk {
		w := newWorld()
		var records []api.Record
		for seq := range uint32(5 * ChunkRecords) {
			records = append(records, *record(seq, uint64(seq)+1))
		}
		records[0].ID, records[swapped].ID = records[swapped].ID, records[0].ID
		w.reader.VisitAll(records)
		return JoinChunks(w.log.Chunks(), 4*ChunkRecords)
	}
	right, wrong := read(0), read(2*ChunkRecords)
	if len(right) != 2 || !right[0].Contradicts(wrong[0]) || right[1] != wrong[1] {
		t.Errorf("got %v and %v", right, wrong)
	}
}

// BenchmarkLedger takes one offered write in each iteration. Forty minutes of the peak is -benchtime 5400000000x.
func BenchmarkLedger(b *testing.B) {
	const stretch = 1 << 27
	c := newCrowd(1_000_000)
	var most uint64
	b.ResetTimer()
	for left := b.N; left > 0; left -= stretch {
		c.offer(min(left, stretch))
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		most = max(most, stats.HeapAlloc)
	}
	b.ReportMetric(float64(most>>20), "MiB")
	if c.kinds() != nil {
		b.Errorf("got %q", c.violations.List())
	}
}
