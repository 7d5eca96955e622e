package sim

import (
	"strings"
	"testing"
	"time"
)

// garble flips bytes all through the files whose names have a prefix.
func (m *machine) garble(prefix string) {
	names, err := m.drive.disk.List()
	garbled := false
	for _, name := range names {
		for offset := int64(0); err == nil && strings.HasPrefix(name, prefix) && offset < m.sizeOf(name); offset += 16 {
			err, garbled = m.drive.disk.FlipByte(name, offset, 1), true
		}
	}
	if m.past.tainted = true; err != nil || !garbled {
		m.failf("%s has no %s* to damage: %v", m, prefix, err)
	}
}

// trimAlone trims the log, and returns the one validator whose segments are short
// enough for it to delete any. The others' last segments hold all the records.
func (w *world) trimAlone(leader *machine, followers []*machine) (trimmed *machine) {
	short := w.plan.segmentBytes
	w.plan.segmentBytes = 1 << 20
	for _, m := range []*machine{leader, followers[1]} {
		m.kill()
		m.start()
	}
	w.plan.segmentBytes, trimmed = short, followers[0]
	w.write(trimmed, 60)
	trimmed.process.trimThrough(40)
	w.write(trimmed, 1)
	w.pass(8 * time.Second)
	if theirs, own := leader.process.said.Base.GetPosition(), trimmed.process.said.Base.GetPosition(); own == 0 || theirs > 0 {
		w.failf("the schedule missed its mark: the logs start after positions %d and %d", own, theirs)
	}
	return trimmed
}

// roomToFound keeps the first segment open until trimAlone begins.
func roomToFound(p *plan) { p.segmentBytes = 4 << 10 }

func TestPeersThatCannotYetTrimMendSealedIDs(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		victim := w.trimAlone(leader, followers)
		victim.kill()
		victim.garble("ids-tombstone-")
		victim.start()
		w.write(victim, 1)
	}, roomToFound)
}

// The peers' own sealed IDs are damaged too, and their disks hang before they can seal anew.
func TestIDsThatNoPeerCanGiveHoldUpNoRepair(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		victim := w.trimAlone(leader, followers)
		w.inject(faultNamed("hung disk"), without(w.machines, victim), never)
		victim.kill()
		for _, m := range w.machines {
			m.garble("ids-tombstone-")
		}
		victim.flipRecord(w.ledger.at[45].winner)
		victim.start()
		w.await("the entry is repaired", func() string {
			if victim.process.node.Status().Storage.Repairs == 0 {
				return "it is not"
			}
			return ""
		})
	}, roomToFound)
}

// flipRecord damages the log's copy of a payload.
func (m *machine) flipRecord(c *content) {
	names, err := m.drive.disk.List()
	for _, name := range names {
		data := make([]byte, m.sizeOf(name))
		for i := range data {
			data[i], _ = m.byteAt(name, int64(i))
		}
		if offset := strings.Index(string(data), string(c.payload)); err == nil && inLog(name) && offset >= 0 {
			err = m.drive.disk.FlipByte(name, int64(offset), 1)
		}
	}
	if err != nil {
		m.failf("flipping a byte: %v", err)
	}
}

// No entry waits for the hung disk, since the only write is a retry that needs a lookup.
func TestALeaderThatCannotLookUpIDsHandsOver(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.write(leader, 3*w.plan.indexSpan)
		w.pass(8 * time.Second)
		leader.drive.hungUntil = never
		leader.garble("ids-derived-")
		retried, duplicates := w.ledger.at[1].winner, w.report.Reached["duplicate"]
		w.await("a retry gets its position", func() string {
			if w.report.Reached["duplicate"] > duplicates {
				return ""
			}
			w.submit(followers[0].process, retried.attempt())
			return "it is refused"
		})
		if w.report.Reached["handing over: it cannot look up IDs"] == 0 {
			w.failf("the schedule missed its mark: %v", w.report.Reached)
		}
	})
}

// Storing the log takes half of the promised time. One run for each table would take the rest.
func TestARebuildOnASlowDiskIsNotHeldUpByItsIndex(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		for range 40 {
			for range w.plan.indexSpan {
				w.submit(leader.process, w.newWrite(pick(w.random, w.load.gateways...)).attempt())
			}
			w.pass(100 * ms)
		}
		w.pass(2 * time.Second)
		w.plan.bytesPerSecond = int(leader.process.node.Status().Storage.LogBytes / 30)
		followers[0].wipe()
	}, func(p *plan) { p.bound.MaxBacklog, p.segmentBytes, p.payloadBytes = 1000, 1<<20, 16 })
}

// The others have trimmed the entry by the time that it is to be sealed, so nothing can mend it.
func TestDamageThatPeersHaveTrimmedDoesNotStopATrim(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		victim := followers[0]
		w.write(leader, 100)
		w.pass(8 * time.Second)
		victim.kill()
		victim.flipRecord(w.ledger.at[10].winner)
		leader.process.trimThrough(50)
		w.pass(8 * time.Second)
		victim.start()
		w.await("the damaged log is trimmed", func() string {
			if victim.process.said.GetBase().GetPosition() < 10 {
				return "it is not"
			}
			return ""
		})
		if victim.process.node.Status().Storage.Repairs > 0 {
			w.failf("the schedule missed its mark: a peer still had the entry")
		}
	})
}

// Only the leader's log still starts at the first entry, so that is where it would have a new follower start.
func TestALeaderWhoseDamageCannotBeMendedHandsOver(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		short := w.plan.segmentBytes
		restartWithOneSegment := func() {
			w.plan.segmentBytes = 1 << 20
			w.restartAndLead(leader)
			w.plan.segmentBytes = short
		}
		restartWithOneSegment()
		w.write(leader, 60)
		leader.process.trimThrough(50)
		w.pass(8 * time.Second)
		restartWithOneSegment() // so that it holds no entries in memory
		leader.flipRecord(w.ledger.at[10].winner)
		followers[0].wipe()
	})
}
