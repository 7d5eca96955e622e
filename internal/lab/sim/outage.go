package sim

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
)

// readSpell is a time in which a share of the reads that reach a drive fail. No byte is changed,
// so it may strike every machine at once, and none may give up its vote.
type readSpell struct {
	until time.Duration
	share float64
}

// failReads begins a spell, with some files out of the page cache, and often with a start.
func (m *machine) failReads(until time.Duration) {
	m.readSpells[m.number] = readSpell{until, pick(m.random, 1, 1, 0.5, 0.1)}
	names, _ := m.drive.disk.List() // a disk that has crashed loses its cache anyway
	for _, name := range names {
		if m.chance(0.7) {
			m.drive.disk.DropCache(name)
		}
	}
	if m.chance(0.5) {
		m.kill()
		m.keepDown(m.between(m.now, until))
	}
}

// readThroughSpell fails only a process's own reads, and not those by which the simulation judges it.
func (p *process) readThroughSpell(f disk.File, data []byte, offset int64) (int, error) {
	if spell := p.readSpells[p.number]; p.now >= spell.until || !p.chance(spell.share) {
		return f.ReadAt(data, offset)
	}
	p.drive.disk.FailReads(0, 1)
	defer p.drive.disk.FailReads(0, 0)
	n, err := f.ReadAt(data, offset)
	if p.drive.disk.ReadsToFail() == 0 {
		p.reach("failed read")
		p.readFailedAt = p.now
	}
	return n, err
}

// stoppedByRead reports whether a process's last error is a read that the spell has failed.
func (p *process) stoppedByRead(err error) bool {
	return p.readFailedAt != 0 && (errors.Is(err, syscall.EIO) || errors.Is(err, disk.ErrOutage))
}

// refusesRightly reports whether these faults explain why a read was sent to another validator.
func (p *process) refusesRightly(refusal *api.Error) bool {
	lacks := p.named(p.name).past.lostFile && strings.Contains(refusal.Message, "lacks old records")
	justFailed := p.readFailedAt != 0 && (p.now-p.readFailedAt < time.Second || strings.Contains(refusal.Message, syscall.EIO.Error()))
	return refusal.Reason == api.Repairing && (justFailed || lacks)
}

func (f folder) OpenUncached(name string) (disk.File, error) {
	opened, err := f.Disk.OpenUncached(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, p: f.p, name: name}, nil
}

// loseOldestFile deletes the log's first segment, and sometimes what else a clean-up by age would.
func (m *machine) loseOldestFile() {
	if life := m.past.lives[m.past.lastID]; life != nil && !life.traceless {
		m.loseOldest(pick(m.random, []string{}, []string{"log-first-"}, []string{"log-first-", "ids-derived-0"})...)
	}
}

func (m *machine) loseOldest(alsoPrefixes ...string) {
	const segment = "log-segment-"
	names, _ := m.drive.disk.List() // then there is nothing to lose
	oldest := func(prefix string) int {
		return slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	if i := oldest(segment); i < 0 || i+1 == len(names) || !strings.HasPrefix(names[i+1], segment) {
		return // it would be the newest too
	}
	m.spoil(false)
	m.past.lostFile = true
	for _, prefix := range append(alsoPrefixes, segment) {
		if i := oldest(prefix); i >= 0 {
			m.tell("%s is deleted on %s", names[i], m)
			if err := m.drive.disk.Remove(names[i]); err != nil {
				m.failf("deleting a file: %v", err)
			}
		}
	}
}
