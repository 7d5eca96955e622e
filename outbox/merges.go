package outbox

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// merges is a pebble.CompactionScheduler that allows no merge until start. With Pebble's own,
// Open sets one off and then waits for it, which takes seconds in a large store.
type merges struct {
	db       pebble.DBForCompaction
	running  atomic.Int64
	wake     chan struct{}
	quit     chan struct{}
	granting sync.WaitGroup
}

func newMerges() *merges { return &merges{wake: make(chan struct{}, 1), quit: make(chan struct{})} }

func (m *merges) start() {
	m.granting.Go(func() {
		for {
			select {
			case <-m.wake:
				m.grant()
			case <-m.quit:
				return
			}
		}
	})
}

// grant starts as many merges as the store wants and allows.
func (m *merges) grant() {
	for m.running.Load() < int64(m.db.GetAllowedWithoutPermission()) {
		if waiting, _ := m.db.GetWaitingCompaction(); !waiting || !m.db.Schedule(m) {
			return
		}
		m.running.Add(1)
	}
}

func (m *merges) Register(_ int, db pebble.DBForCompaction) { m.db = db }

func (m *merges) Unregister() {
	close(m.quit)
	m.granting.Wait()
}

// TrySchedule leaves the merge waiting, for grant to start.
func (m *merges) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	notify(m.wake)
	return false, nil
}

func (m *merges) UpdateGetAllowedWithoutPermission() { notify(m.wake) }

// Done, and the rest, are what a running merge reports.
func (m *merges) Done() {
	m.running.Add(-1)
	notify(m.wake)
}

func (*merges) Started()                                          {}
func (*merges) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*merges) CumulativeStats(pebble.CompactionGrantHandleStats) {}
