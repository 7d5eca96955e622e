package sim

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/storage/record"
)

// startTwin runs a second process under a machine's name until some time, with an
// empty folder or a copy. It is at an address that nobody dials. If it comes to hold
// the vote, as it may while the original is down, its end is a loss of data.
func (m *machine) startTwin(until time.Duration) {
	if m.twin != nil && m.twin.downUntil != never || m.contested() || !m.canSpare(m) {
		return
	}
	twin := &machine{world: m.world, number: m.number, name: m.name, installed: m.installed, isTwin: true, marker: new(marker.Marker), past: past{lives: map[uint64]*life{}}}
	if twin.installed < record.NewestLevel && m.chance(0.5) {
		twin.installed = record.NewestLevel
		m.reach("new twin of an old release")
	}
	twin.drive = drive{disk: memdisk.New(), handles: map[string]*file{}}
	if !m.past.tainted && m.chance(0.5) {
		twin.drive.disk = m.drive.disk.Copy()
	}
	m.twin = twin
	twin.start()
	m.at(until, func() {
		twin.downUntil = never
		twin.kill()
	})
}

// contested reports whether a twin has the machine's place, or may yet get it.
func (m *machine) contested() bool {
	if m.twin == nil {
		return false
	}
	for id := range m.twin.past.lives {
		if m.ledger.roster().Member(m.name).Has(id) {
			return true
		}
	}
	return m.twin.downUntil != never
}

// diallers is the machines and their twins.
func (w *world) diallers() []*machine {
	all := slices.Clone(w.machines)
	for _, m := range w.machines {
		if m.twin != nil {
			all = append(all, m.twin)
		}
	}
	return all
}

// admits applies the transport's rule to an offer, if two processes share its name.
func (p *process) admits(offerer *process) bool {
	if !offerer.isTwin && (offerer.twin == nil || offerer.twin.process == nil) {
		return true
	}
	var linked uint64
	if s := p.sockets[offerer.number]; s != nil {
		linked = s.far.owner.run
	}
	admitted := p.incumbents[offerer.number].Admits(offerer.run, linked)
	if offerer.isTwin && admitted {
		p.reach("twin let in")
	} else if offerer.isTwin {
		p.reach("twin kept out")
	}
	return admitted
}
