package logstore

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

func seeded(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

func testOptions(segmentBytes int64) Options {
	return Options{SegmentBytes: segmentBytes, SectorBytes: memdisk.TearBytes, Salt: 0x5a17, Now: func() time.Time { return time.Unix(1e9, 0) }}
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func mustOpen(tb testing.TB, fs disk.FS, o Options) (*Log, Recovery) {
	tb.Helper()
	l, found, err := Open(fs, o)
	check(tb, err)
	return l, found
}

func randomBytes(rng *rand.Rand, n int) []byte {
	p := make([]byte, n)
	for i := range p {
		p[i] = byte(rng.Uint32())
	}
	return p
}

// batchAfter returns an entry that says it holds count records, and its mark.
func batchAfter(last record.Mark, term uint64, count uint32, records []byte) (*raftpb.Entry, record.Mark) {
	data := append(make([]byte, record.RowsHeaderBytes), records...)
	record.PutRowsHeader(data, last.Position+1, count)
	mark := record.Mark{Index: last.Index + 1, Term: term, Position: last.Position + uint64(count)}
	return &raftpb.Entry{Index: new(mark.Index), Term: new(term), Data: data}, mark
}

// model is what a log should hold, had it never been trimmed. Its methods
// return new models, so that a test can keep the history.
type model struct {
	start   record.Mark
	entries []*raftpb.Entry
	marks   []record.Mark
	state   State
}

func (m model) lastIndex() uint64 { return m.start.Index + uint64(len(m.entries)) }

func (m model) mark(index uint64) record.Mark {
	if index == m.start.Index {
		return m.start
	}
	return m.marks[index-m.start.Index-1]
}

func (m model) entry(index uint64) *raftpb.Entry { return m.entries[index-m.start.Index-1] }

// grow returns the model after a random Append, and that Append's arguments.
// Like Raft, it replaces only entries above the commit index.
func (m model) grow(rng *rand.Rand) (model, []*raftpb.Entry, State) {
	m.state.Counter++
	m.state.Commit = max(m.state.Commit, m.start.Index)
	keep, count := m.lastIndex(), rng.IntN(4)
	if m.state.Term == 0 || rng.IntN(5) == 0 {
		m.state.Term, m.state.Vote = m.state.Term+1, rng.Uint64()
		if count > 0 {
			keep -= rng.Uint64N(keep - m.state.Commit + 1)
		}
	}
	kept := keep - m.start.Index
	m.entries, m.marks = slices.Clip(m.entries[:kept]), slices.Clip(m.marks[:kept])
	for range count {
		last := m.mark(m.lastIndex())
		e, mark := batchAfter(last, m.state.Term, 1+rng.Uint32N(3), randomBytes(rng, rng.IntN(60)))
		switch rng.IntN(8) {
		case 0:
			e.Data, mark.Position = nil, last.Position
		case 1:
			e.Type, mark.Position = raftpb.EntryConfChangeV2.Enum(), last.Position
		}
		m.entries, m.marks = append(m.entries, e), append(m.marks, mark)
	}
	if rng.IntN(4) == 0 {
		m.state.Commit += rng.Uint64N(m.lastIndex() - m.state.Commit + 1)
	}
	argument := m.state
	argument.Local = nil
	if m.state.Local == nil || rng.IntN(8) == 0 {
		m.state.Local = randomBytes(rng, rng.IntN(12))
		argument.Local = m.state.Local
	}
	return m, m.entries[kept:], argument
}

func sameEntry(a, b *raftpb.Entry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() &&
		bytes.Equal(a.GetData(), b.GetData())
}

// differs says how the log's entries differ from the model's, by every way of reading.
func (m model) differs(l *Log) error {
	base, last := l.Base(), l.Last()
	if last != m.mark(m.lastIndex()) || base.Index < m.start.Index || base != m.mark(base.Index) {
		return fmt.Errorf("the log is (%v, %v], the model (%v, %v]", base, last, m.start, m.mark(m.lastIndex()))
	}
	var entries []*raftpb.Entry
	if last.Index > base.Index {
		var err error
		if entries, err = l.Entries(base.Index+1, last.Index+1, math.MaxInt); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(entries, m.entries[base.Index-m.start.Index:], sameEntry) {
		return fmt.Errorf("read %d entries that are not the model's %d", len(entries), last.Index-base.Index)
	}
	var terms []record.Mark
	for index := base.Index + 1; index <= last.Index; index++ {
		want := m.mark(index)
		if got, err := l.MarkAt(index); err != nil || got != want {
			return fmt.Errorf("MarkAt(%d) = %v, want %v: %w", index, got, want, err)
		}
		for position := m.mark(index-1).Position + 1; position <= want.Position; position++ {
			if got, err := l.IndexOf(position); err != nil || got != index {
				return fmt.Errorf("IndexOf(%d) = %d, want %d: %w", position, got, index, err)
			}
		}
		if index == base.Index+1 || want.Term != m.mark(index-1).Term {
			terms = append(terms, want)
		}
	}
	if got := l.Terms(); !slices.Equal(got, terms) {
		return fmt.Errorf("Terms() = %v, want %v", got, terms)
	}
	return nil
}

// matching returns the model in history that the log is in.
func matching(history []model, l *Log, state State) (model, error) {
	err := fmt.Errorf("the state %+v was never appended, or is older than the last synced", state)
	for _, m := range history {
		if reflect.DeepEqual(m.state, state) {
			if err = m.differs(l); err == nil {
				return m, nil
			}
		}
	}
	return model{}, err
}

// fixture is a log on a disk in memory, and its model.
type fixture struct {
	tb      testing.TB
	rng     *rand.Rand
	disk    *memdisk.Disk
	options Options
	log     *Log
	model   model
	// history is every model so far.
	history []model
}

func newFixture(tb testing.TB, seed int, segmentBytes int64) *fixture {
	f := &fixture{tb: tb, rng: seeded(seed), disk: memdisk.New(), options: testOptions(segmentBytes), history: []model{{}}}
	f.log, _ = mustOpen(tb, f.disk, f.options)
	return f
}

// write appends, syncs and announces so many times.
func (f *fixture) write(appends int) {
	f.tb.Helper()
	for range appends {
		next, entries, state := f.model.grow(f.rng)
		check(f.tb, f.log.Append(entries, state))
		check(f.tb, f.log.Sync())
		check(f.tb, f.log.Announce(state.Counter))
		f.model, f.history = next, append(f.history, next)
	}
}

func (f *fixture) reopen() Recovery {
	f.tb.Helper()
	f.disk.Restart()
	var found Recovery
	f.log, found = mustOpen(f.tb, f.disk, f.options)
	return found
}

func contentOf(tb testing.TB, fs disk.FS) map[string][]byte {
	tb.Helper()
	names, err := fs.List()
	check(tb, err)
	content := map[string][]byte{}
	for _, name := range names {
		f, err := fs.Open(name)
		check(tb, err)
		size, err := f.Size()
		check(tb, err)
		content[name], err = readAt(f, 0, size)
		check(tb, err)
		check(tb, f.Close())
	}
	return content
}

func putFile(tb testing.TB, fs disk.FS, name string, content []byte) {
	tb.Helper()
	f, err := fs.Create(name)
	check(tb, err)
	_, err = f.WriteAt(content, 0)
	check(tb, err)
	check(tb, f.Sync())
	check(tb, f.Close())
	check(tb, fs.SyncDir())
}
