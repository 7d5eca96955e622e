package ids

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

var modelSeeds = flag.Uint64("seeds", 20, "how many seeds TestModel runs")

// TestModel puts one index through random faults, with two sound peers of other
// shapes to repair from. It may fail to answer while it is hurt, but never
// answer wrongly, and it must recover in full once the faults stop.
func TestModel(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed)
			for range 500 {
				m.act()
				m.sample()
			}
			m.recover()
		})
	}
}

type model struct {
	*node
	rng    *rand.Rand
	peers  []*node
	backup *memdisk.Disk
	// hurt is set once a file has been damaged, lost or put back.
	hurt bool
}

func newModel(t *testing.T, seed uint64) *model {
	rng, h := seeded(seed), newHistory()
	h.voidsInTen = []uint64{0, 1, 0, 5, 9}[seed%5]
	spans := []int{1, 7, 64, 64, 300, 2048}
	next := func() *node {
		return newNode(t, h, Options{Key: [32]byte{byte(seed)}, Span: spans[rng.IntN(len(spans))], Stagger: rng.Float64(), maxTable: 40 * rng.Uint64N(3)})
	}
	m := &model{node: next(), rng: rng}
	spans = spans[2:]
	m.peers = []*node{next(), next()}
	return m
}

func (m *model) act() {
	switch n := m.rng.IntN(100); {
	case n < 25:
		writes := 1 + m.rng.IntN(min(m.options.Span, 100))
		if m.options.Key[0]%2 == 0 {
			m.history.grow(m.rng, writes)
		} else { // only runs of UUIDv7s are held
			for range writes {
				m.history.commitNow(1+m.rng.Uint32N(20), 20_000-m.rng.Int64N(100_000))
			}
		}
		m.apply()
		if n < 8 {
			m.BoundReplay(1<<30, 1)
		}
	case n < 60:
		for range m.rng.IntN(12) {
			limit := 1 << (8 + m.rng.IntN(10))
			// Errors are expected here; recover shows that none of them lasts.
			if written, _ := m.Work(limit, m.rng.IntN(2) == 0); written > limit {
				m.t.Fatalf("a step wrote %d bytes, over its limit of %d", written, limit)
			}
			m.apply()
		}
	case n < 62:
		m.replan()
	case n < 65:
		through := m.rng.Uint64N(m.history.last() + 1)
		if m.options.Key[0]%3 != 0 && m.rng.IntN(4) > 0 { // some seeds remember for ever
			m.history.horizon = max(m.history.horizon, through)
			m.replan()
		}
		m.Seal(through)
	case n < 70:
		m.trimTo(min(m.Sealed(), m.target.Load()))
	case n < 71: // it fell behind, and the leader's log starts further on
		m.trimTo(m.rng.Uint64N(m.history.last() + 1))
	case n < 83:
		_, _ = m.fetch(m.peer(), m.base) // the disk may be full
	case n < 89:
		m.crash()
	case n < 92:
		m.squeeze()
	case n < 94:
		m.backup = m.disk.Copy()
	case n < 97 && m.options.Key[0]%4 != 0: // some seeds keep their files whole, to be held to more
		m.damage()
	}
}

// Work waits for the helpers, which a simulated crash would not end.
func (m *model) Work(maxBytes int, spare bool) (written int, err error) {
	written, err = m.node.Work(maxBytes, spare)
	for _, j := range m.worker.ahead.gathered {
		for j.helper != nil && !j.helper.ended.Load() {
			<-j.helper.stepped
		}
	}
	return written, err
}

func (m *model) replan() {
	m.learnHorizon(Plan{
		RunBytes: m.rng.IntN(4) * m.rng.IntN(40*m.options.Span+1), Tombstones: m.rng.IntN(4) > 0, Patient: m.rng.IntN(2) == 0, Hold: m.rng.IntN(3) > 0,
		Rate: m.Covered() % 2 * 2 * maxTable, FreeBytes: 1 << 30, ShortOfSpace: m.Covered()/2%2 == 0,
	})
}

func (m *model) peer() *node {
	p := m.peers[m.rng.IntN(len(m.peers))]
	if m.rng.IntN(2) == 0 {
		p.learnHorizon(Plan{})
	}
	p.sealAndTrim(m.base)
	if m.rng.IntN(4) == 0 {
		p.settle(Idle)
	}
	return p
}

func (m *model) crash() {
	peer := m.peer()
	m.disk.CrashAt(1 + m.rng.IntN(12))
	m.disk.FailSyncs(m.rng.IntN(5) == 0)
	for range 6 {
		_, _ = m.Work(8<<10, true)
		_, _ = m.fetch(peer, m.base)
	}
	m.disk.FailSyncs(false)
	promised := m.Sealed()
	if m.rng.IntN(3) == 0 {
		m.disk.Restart()
		m.open()
		promised = m.Sealed()
	}
	m.disk.PowerLoss(m.rng)
	m.open()
	m.replan()
	if !m.hurt && m.Sealed() < promised {
		m.t.Fatalf("sealed through %d before the power went, but %d after", promised, m.Sealed())
	}
}

// squeeze starts or ends a spell of a full disk or an unreadable log.
func (m *model) squeeze() {
	m.failing = m.rng.IntN(4) == 0
	m.disk.SetCapacity(memdisk.Unlimited)
	if m.rng.IntN(3) == 0 {
		m.disk.SetCapacity(m.disk.Used() + m.rng.Int64N(10_000))
	}
}

func (m *model) damage() {
	names := m.files(filePrefix)
	if len(names) == 0 {
		return
	}
	m.hurt = true
	m.disk.SetCapacity(memdisk.Unlimited)
	name := names[m.rng.IntN(len(names))]
	data := m.contents(name)
	switch how := m.rng.IntN(6); {
	case how == 0:
		must(m.t, m.disk.Remove(name))
	case how == 1 && m.backup != nil:
		m.disk.Restart()
		m.disk.Overwrite(m.backup)
		m.open()
	case len(data) == 0:
	case how == 2:
		m.replace(name, data[:m.rng.IntN(len(data))])
	case how == 3: // in the watermarks or the footer
		must(m.t, m.disk.FlipByte(name, int64(len(data)-1-m.rng.IntN(min(len(data), 150))), 1<<m.rng.IntN(8)))
	default:
		must(m.t, m.disk.FlipByte(name, m.rng.Int64N(int64(len(data))), 1<<m.rng.IntN(8)))
	}
}

func (m *model) sample() {
	for range 3 {
		key := mixedKey(m.rng, m.rng.Uint64N(m.history.last()+1))
		if covered := m.Covered(); covered > 0 && m.rng.IntN(3) > 0 {
			key = m.history.key(1 + m.rng.Uint64N(covered))
		}
		want := m.history.positions[key]
		if want > m.Covered() {
			continue
		}
		if err := m.check(key, want); err != nil && !errors.Is(err, ErrRebuilding) && !m.hurt && !m.failing && m.base <= m.Sealed() {
			m.t.Fatalf("an index with nothing wrong cannot answer: %v", err)
		}
	}
}

// workPastDamage is settle, but lets each run be found damaged once.
func (m *model) workPastDamage() {
	found := map[*run]bool{}
	for m.apply(); m.Urgency() > Idle; m.apply() {
		_, err := m.Work(64<<10, true)
		if damage, ok := errors.AsType[*damageError](err); ok && !found[damage.run] {
			found[damage.run], err = true, nil
		}
		must(m.t, err)
	}
}

func (m *model) recover() {
	m.failing = false
	m.learnHorizon(Plan{})
	m.disk.SetCapacity(memdisk.Unlimited)
	// The first round may lose a job whose unfinished file was damaged, and
	// such a file is only found out by a merge or the next Verify.
	for round := range 2 {
		if err := m.Verify(); err != nil && !m.hurt {
			m.t.Fatal(err)
		}
		m.fetchAll(m.peer(), m.base)
		if round == 0 && m.hurt {
			m.workPastDamage()
		}
		m.settle(Idle)
	}
	m.sealAndTrim(m.history.last())
	m.settle(Idle)
	for range 2 {
		must(m.t, m.Verify())
		if m.Damaged() {
			m.t.Fatal("still damaged")
		}
		m.checkEvery(3)
		m.disk.PowerLoss(m.rng)
		m.open()
		m.settle(Idle)
	}
	if left := append(m.files(derivedPrefix), m.files(stagedPrefix)...); len(left) > 0 {
		m.t.Fatalf("everything is sealed, but these remain: %v", left)
	}
}
