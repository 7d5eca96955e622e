// Package marker remembers, in memory that outlives a process and not a boot, how far a data
// folder has come. No snapshot of a disk holds it, so a folder that it matches is not an old copy.
package marker

import (
	"cmp"
	"sync/atomic"
)

// Marker is mapped onto a file in tmpfs, so a change costs one store and no system call.
// Its layout is that file's format, which may grow only at the end. The zero value is what a reboot leaves.
type Marker struct {
	// run is the random ID of the last process that used the folder, or zero.
	run atomic.Uint64
	// counter is that of the last sync which anyone may have been told of.
	counter atomic.Uint64
	// owed is the counter of the last proved folder, from when another is found in its place until that one is proved.
	owed atomic.Uint64

	// Release 0.5.0 keeps only the words above. The rest count only while runAgain equals run.
	runAgain atomic.Uint64
	// mount, unless zero, is the only mount on which the marker proves its folder. Release 0.6.0 set it in place of a lease.
	mount atomic.Uint64
	place place
	// These are the last History in which a cluster took writes here.
	servedLog, servedEpoch, servedRestores atomic.Uint64
	// lapsesAt, unless zero, is the host's uptime from which the marker proves nothing.
	lapsesAt atomic.Uint64
}

// Blank reports whether it speaks for no folder.
func (m *Marker) Blank() bool { return m.run.Load() == 0 }

// Counter is the last that Advance was given.
func (m *Marker) Counter() uint64 { return m.counter.Load() }

// Match returns the marker's run if a folder is the one that it speaks for, and otherwise zero. The folder names the last
// process that used it, and the one before, in case the last was killed between saving its ID and setting it in the marker.
func (m *Marker) Match(run, previousRun, counter uint64) uint64 {
	if own := m.run.Load(); (own == run || own == previousRun) && counter >= m.counter.Load() {
		return own
	}
	return 0
}

// Ahead reports whether a folder with this counter lacks syncs that were made on this host.
func (m *Marker) Ahead(counter uint64) bool { return counter < cmp.Or(m.owed.Load(), m.counter.Load()) }

// Settle follows the proof of the folder that is in use.
func (m *Marker) Settle() { m.owed.Store(0) }

// Clear must come before any other change on behalf of a folder that did not match.
func (m *Marker) Clear() {
	m.owed.CompareAndSwap(0, m.counter.Load())
	m.SetRun(0)
	m.counter.Store(0)
	m.mount.Store(0)
	m.EndLease()
}

// dropStale forgets what a process of release 0.5.0 has not kept up to date.
func (m *Marker) dropStale() {
	if run := m.run.Load(); m.runAgain.Load() != run {
		m.mount.Store(0)
		m.EndLease()
		m.place.log.Store(0)
		m.servedLog.Store(0)
		m.runAgain.Store(run)
	}
}

// SetRun follows the sync that saved a run in the folder, and the Advance for it.
func (m *Marker) SetRun(run uint64) {
	m.run.Store(run)
	m.runAgain.Store(run)
}

// Advance goes between each sync and any word of it.
func (m *Marker) Advance(counter uint64) { m.counter.Store(counter) }

// Set takes all the steps, for a folder that no process is using.
func (m *Marker) Set(run, counter uint64) {
	m.Clear()
	m.place.log.Store(0)
	m.Advance(counter)
	m.SetRun(run)
	m.Settle()
}
