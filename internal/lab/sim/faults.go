package sim

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// fault is one kind of trouble, for some victims and until some time.
type fault struct {
	name   string
	inject func(w *world, victims []*machine, until time.Duration)
}

var faults = []fault{
	{"partition", (*world).separate},
	{"mute", func(w *world, victims []*machine, until time.Duration) {
		w.cut(victims, w.others(victims), until, wire.Control, wire.Bulk)
	}},
	{"deaf", func(w *world, victims []*machine, until time.Duration) {
		w.cut(w.others(victims), victims, until, wire.Control, wire.Bulk)
	}},
	{"bulk lane cut", func(w *world, victims []*machine, until time.Duration) {
		w.cut(victims, w.others(victims), until, wire.Bulk)
	}},
	{"stalled paths", func(w *world, victims []*machine, until time.Duration) {
		others := w.others(victims)
		w.onPaths(others, victims, func(p *path) { p.stallUntil = until })
		if w.chance(0.5) {
			w.onPaths(victims, others, func(p *path) { p.stallUntil = until })
		}
	}},
	{"loss and reordering", func(w *world, victims []*machine, until time.Duration) {
		n := noise{pick(w.random, 0, 0.01, 0.2), pick(w.random, 0, 0.05, 1), pick(w.random, 2*ms, 30*ms, 300*ms)}
		disturb := func(p *path) { p.noise, p.noiseUntil = n, until }
		w.onPaths(victims, w.machines, disturb)
		w.onPaths(w.machines, victims, disturb)
	}},
	{"thin links", func(w *world, victims []*machine, until time.Duration) {
		w.thin(victims, pick(w.random, 1<<10, 16<<10), until)
	}},
	{"closed links", eachRunning(func(p *process, _ time.Duration) {
		for _, peer := range p.others(nil) {
			p.sockets[peer.number].close()
		}
	})},

	{"pause", eachRunning((*process).pause)},
	{"kill", each(func(m *machine, until time.Duration) { m.kill(); m.keepDown(until) })},
	{"shutdown", eachRunning(func(p *process, _ time.Duration) { p.onLoop(p.node.Shutdown) })},
	{"power loss", each((*machine).losePower)},
	{"power loss everywhere", func(w *world, _ []*machine, until time.Duration) { w.blackOut(until) }},
	{"power loss in a write", each(func(m *machine, until time.Duration) {
		m.drive.fuse = 1 + m.random.IntN(20)
		m.drive.blow = func() { m.losePower(min(until, m.now+m.around(100*ms))) }
	})},

	{"wrong clock", each((*machine).setWrongClock)},

	{"slow disk", each(func(m *machine, until time.Duration) {
		m.drive.slowUntil, m.drive.slowBy = until, pick(m.random, 30*ms, 200*ms, 900*ms)
	})},
	{"hung disk", each(func(m *machine, until time.Duration) { m.drive.hungUntil = until })},
	// Few faults last as long as a leader tolerates its own disk.
	{"leader's disk hung for long", func(w *world, _ []*machine, until time.Duration) {
		if leader := w.leader(); leader != nil {
			leader.drive.hungUntil = min(until+2*time.Second, w.faultsEnd)
		}
	}},
	{"full disk", each(func(m *machine, until time.Duration) {
		disk := m.drive.disk
		// The least leaves no room even once the validator has given up its reserve.
		disk.SetCapacity(disk.Used() + pick(m.random, -min(spareBytes, disk.Used()), 0, 500, spareBytes/2+4000, spareBytes+m.plan.bound.MaxBacklogBytes+4000))
		m.at(until, func() { disk.SetCapacity(memdisk.Unlimited) })
	})},
	{"failing syncs", each(func(m *machine, until time.Duration) {
		disk := m.drive.disk
		disk.FailSyncs(true)
		m.at(min(until, m.now+m.around(100*ms)), func() { disk.FailSyncs(false) })
	})},
	{"failing reads", each((*machine).failReads)},
	{"failing reads everywhere", func(w *world, _ []*machine, until time.Duration) { each((*machine).failReads)(w, w.machines, until) }},

	{"lost oldest file", destroying((*machine).loseOldestFile)},
	{"flipped byte", destroying((*machine).flipByte)},
	{"flipped last append in a blackout", func(w *world, victims []*machine, until time.Duration) {
		w.blackOut(until)
		destroying((*machine).flipLastAppend)(w, victims[:1], w.now)
	}},
	{"wipe", destroying((*machine).wipe)},
	{"restore into an empty folder", destroying((*machine).restoreIntoEmpty)},
	{"restore over the old files", destroying((*machine).restoreInPlace)},
	{"block rollback", each(func(m *machine, until time.Duration) {
		if m.canRollBack() {
			m.rollBack()
			m.keepDown(m.between(m.now, until))
		}
	})},
	{"block rollback in a blackout", (*world).rollBackInBlackout},
	{"return to a former host", each((*machine).leaveAndReturn)},

	{"twin", func(w *world, victims []*machine, until time.Duration) {
		victims[0].startTwin(min(until+w.around(time.Second), w.faultsEnd))
	}},

	{"key change", administer((*world).changeKeys)},
	{"new bound", administer(func(w *world) { w.sendOnce(&api.Command{SetBound: new(drawBound(w.random, w.plan.validators))}, nil) })},
	{"new retention", administer((*world).changeRetention)},
	{"late command", (*world).stallCommand},
	// Few faults last long enough for the opposite command to commit.
	{"very late command", func(w *world, _ []*machine, until time.Duration) {
		w.stallCommand(nil, min(until+w.around(2*time.Second), w.faultsEnd))
	}},
	{"trim", administer((*world).trim)},
	{"move leader", administer(func(w *world) {
		w.sendOnce(&api.Command{MoveLeader: &api.Named{Name: pick(w.random, "", pick(w.random, w.machines...).name)}}, nil)
	})},
	{"prefer a region", administer(func(w *world) {
		if name := w.plan.regions[w.random.IntN(w.plan.validators)].name; name != "" {
			w.sendOnce(&api.Command{PreferLeader: &api.PreferLeader{Regions: []string{name}}}, nil)
		}
	})},
	{"add validator", administer((*world).addValidator)},
	{"remove validator", func(w *world, victims []*machine, _ time.Duration) { w.removeValidator(victims[0]) }},
}

func (f fault) String() string { return f.name }

func faultNamed(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

func each(harm func(*machine, time.Duration)) func(*world, []*machine, time.Duration) {
	return func(_ *world, victims []*machine, until time.Duration) {
		for _, m := range victims {
			harm(m, until)
		}
	}
}

func eachRunning(harm func(*process, time.Duration)) func(*world, []*machine, time.Duration) {
	return each(func(m *machine, until time.Duration) {
		if m.process != nil {
			harm(m.process, until)
		}
	})
}

// destroying harms as many of the victims as the design tolerates.
func destroying(harm func(*machine)) func(*world, []*machine, time.Duration) {
	return each(func(m *machine, until time.Duration) {
		if len(m.past.backups) > 0 && m.canSpare(m) {
			m.tell("%s loses data", m)
			m.reach("data destroyed")
			harm(m)
			m.keepDown(m.between(m.now, until))
		}
	})
}

func administer(act func(*world)) func(*world, []*machine, time.Duration) {
	return func(w *world, _ []*machine, _ time.Duration) { act(w) }
}

func (m *machine) losePower(until time.Duration) {
	m.cutPower()
	m.keepDown(until)
}

func (w *world) blackOut(until time.Duration) {
	for _, m := range w.machines {
		m.losePower(w.between(w.now, until))
	}
}

func without(machines []*machine, gone ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(gone, m) })
}

// others is all the rest, or some of them.
func (w *world) others(victims []*machine) []*machine {
	rest := shuffled(w.random, without(w.machines, victims...))
	if len(rest) > 1 && !w.wholeCuts && w.chance(0.4) {
		return rest[:1+w.random.IntN(len(rest)-1)]
	}
	return rest
}

// leader is the running validator that last claimed the highest term, or nil.
func (w *world) leader() (leader *machine) {
	for _, m := range w.machines {
		if p := m.process; p != nil && p.said.GetPhase() == string(api.PhaseLeader) &&
			(leader == nil || p.said.Term > leader.process.said.Term) {
			leader = m
		}
	}
	return leader
}

// victims is usually one machine or a minority, and often holds the leader.
func (w *world) victims() []*machine {
	victims := shuffled(w.random, w.machines)
	if leader := w.leader(); leader != nil && w.chance(0.4) {
		victims = append([]*machine{leader}, without(victims, leader)...)
	}
	return victims[:pick(w.random, 1, 1, 1, len(victims)/2, 1+w.random.IntN(len(victims)))]
}

// storm injects faults, which overlap, while the gateways overload the cluster.
func (w *world) storm() {
	w.faultsEnd = w.now + w.plan.storm
	w.startLoad(w.faultsEnd)
	for _, m := range w.machines {
		m.backUp()
	}
	for {
		if w.pass(min(w.around(w.plan.faultGap), w.faultsEnd-w.now)); w.now == w.faultsEnd {
			return
		}
		pick(w.random, w.machines...).backUp()
		w.strike(w.victims())
	}
}

// ambush may aim a fault at a validator in the middle of a change, such as an
// election or a swap of voters. Such moments are too short to be hit by chance.
func (w *world) ambush(m *machine) {
	if when := w.now + w.around(2*w.plan.syncDelay+w.plan.latency); when < w.faultsEnd && !m.isTwin && w.chance(w.plan.ambushes) {
		w.at(when, func() { w.strike([]*machine{m}) })
	}
}

func (w *world) strike(victims []*machine) {
	length := w.around(pick(w.random, 50*ms, 50*ms, 400*ms, 400*ms, 400*ms, 2*time.Second))
	w.inject(pick(w.random, w.plan.faults...), victims, min(w.now+length, w.faultsEnd))
}

func (w *world) inject(f fault, victims []*machine, until time.Duration) {
	w.tell("FAULT %s: %v until %.4f", f, victims, until.Seconds())
	w.reach("fault: " + f.name)
	f.inject(w, victims, until)
}
