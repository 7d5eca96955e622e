package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	epochForgotten = "an epoch was forgotten"
	writeUndone    = "a vouch may have undone an acknowledged write"
	forkEmptied    = "a forked folder was emptied"
)

// branches checks a run in which vouches lose writes, so that there is no one log for the ledger to hold.
type branches struct {
	*world
	// epochs is in the order in which they began, and newest is the last of them to have acknowledged a write.
	epochs []uint64
	newest int
	paid   map[api.Cursor]api.ID
	// rolledBack is the machines that have not voted, with a proved disk, since.
	rolledBack []*machine
}

func newBranches(w *world) *branches {
	w.branching = true
	return &branches{world: w, epochs: []uint64{api.FirstEpoch}, paid: map[api.Cursor]api.ID{}}
}

// An operator vouches at every chance, on any side of a cut, while voters go back to snapshots.
func TestOnlyALaterVouchUndoesAWrite(t *testing.T) { vouchAtEveryChance(t, func(*world) {}) }

func TestBesideAPoorDiskOnlyALaterVouchUndoesAWrite(t *testing.T) {
	vouchAtEveryChance(t, func(w *world) {
		if poor := pick(w.random, w.machines...); w.chance(0.5) {
			poor.drive.slowUntil, poor.drive.slowBy = w.now+w.plan.storm, w.between(500*ms, 3*time.Second)
		} else {
			poor.nearlyFill()
		}
	})
}

func vouchAtEveryChance(t *testing.T, first func(*world)) {
	eachSeed(t, nil, func(w *world) {
		b := newBranches(w)
		w.plan.faults = slices.Repeat([]fault{{"outage with a cut", b.blackOutAndCut}, {"rollback", b.rollBack}}, 3)
		for _, name := range []string{"partition", "mute", "bulk lane cut", "stalled paths", "pause", "kill", "power loss", "hung disk"} {
			w.plan.faults = append(w.plan.faults, faultNamed(name))
		}
		w.plan.storm, w.plan.faultGap = 30*time.Second, 4*w.plan.faultGap
		w.plan.ambushes /= 4
		first(w)
		b.watch()
		w.storm()
		b.heal()
	}, epochForgotten, writeUndone, forkEmptied)
}

func (b *branches) blackOutAndCut(w *world, victims []*machine, _ time.Duration) {
	left := victims[:min(len(victims), len(w.machines)/2)]
	rest := without(w.machines, left...)
	for _, m := range rest {
		m.cutPower()
	}
	w.mend(rest)
	w.separate(left, min(w.now+w.around(3*time.Second), w.faultsEnd))
}

func (b *branches) rollBack(w *world, victims []*machine, until time.Duration) {
	for _, m := range victims {
		if len(b.rolledBack) < len(w.machines)/2 {
			m.rollBack()
			m.proved, b.rolledBack = false, append(b.rolledBack, m)
			m.keepDown(w.between(w.now, until))
		}
	}
}

// watch notes new epochs, and during the storm writes and vouches.
func (b *branches) watch() {
	b.after(ms, b.watch)
	b.rolledBack = slices.DeleteFunc(b.rolledBack, func(m *machine) bool {
		p := m.process
		return m.proved && p != nil && p.said.GetCanLead() && !p.said.MembersUnsaved && p.said.Applied.GetIndex() >= p.said.RosterIndex
	})
	for _, m := range b.machines {
		if m.process == nil {
			continue
		}
		if held := m.process.said.GetEpochs(); len(held) > 0 && !slices.Contains(b.epochs, held[len(held)-1]) {
			if b.epochs = append(b.epochs, held[len(held)-1]); b.now < b.faultsEnd && b.chance(0.4) {
				b.after(b.around(pick(b.random, ms, 100*ms)), func() { b.forget(m) })
			}
		}
	}
	if p := pick(b.random, b.machines...).process; p != nil && b.now < b.faultsEnd && b.chance(0.05) {
		b.pay(p, func() {})
		b.vouchAt(p)
	}
}

// forget cuts off the winner of an epoch, and takes some of its voters back.
func (b *branches) forget(winner *machine) {
	rest := shuffled(b.random, without(b.machines, winner))
	if half := len(rest) / 2; b.now < b.faultsEnd {
		b.rollBack(b.world, rest[half:], b.now)
		b.blackOutAndCut(b.world, append([]*machine{winner}, rest[:half]...), b.now)
	}
}

func (b *branches) vouchAt(p *process) {
	p.onLoop(func() {
		if awaited := p.node.Status().Awaited; len(awaited) > 0 {
			p.node.Vouch(&wire.Vouch{Without: awaited, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}})
		}
	})
}

func (b *branches) pay(p *process, acknowledged func()) {
	writes, results, newest := []api.Write{b.sign(b.newWrite(b.load.gateways[0]).attempt())}, make([]api.Result, 1), b.newest
	epoch := p.node.Info().Epoch
	writes[0].Epoch = epoch
	check := func() {
		if results[0].Outcome != api.Committed {
			return
		}
		at, age := api.Cursor{Epoch: epoch, Position: results[0].Position}, slices.Index(b.epochs, epoch)
		if _, taken := b.paid[at]; taken {
			b.failf("%s acknowledged a second write at %+v", p, at)
		}
		if age < newest {
			b.failf("%s acknowledged a write in epoch %d, after one in the later epoch %d", p, epoch, b.epochs[newest])
		}
		b.paid[at], b.newest = writes[0].ID, max(b.newest, age)
		acknowledged()
	}
	p.do(func() {
		p.spawn(false, func() { p.node.Ingress.Submit(writes, results, func() { b.after(0, check) }) }, func() {})
	})
}

// heal does what the statuses ask of an operator. Each validator must then hold every write that its epoch claims to have kept.
func (b *branches) heal() {
	b.mend(b.machines)
	served, beyondVouching := map[*process]uint64{}, false
	b.await("every validator takes writes in one epoch", func() string {
		for _, m := range b.machines {
			b.pass(300 * ms) // or a later write's ID could be forgotten first, and make this one too old
			p, epoch := m.process, m.process.node.Info().Epoch
			b.vouchAt(p)
			b.pay(p, func() {
				served[p] = epoch
				b.emptyForksOf(p)
			})
		}
		if beyondVouching = b.now > b.faultsEnd+patience/2 && b.needsRecovery(); beyondVouching {
			return ""
		}
		return firstObstacle(b.machines, func(p *process) string {
			if served[p] != b.epochs[b.newest] || !p.node.Current() {
				return "does not"
			}
			return ""
		})
	})
	if beyondVouching {
		b.reach("no branch has a majority")
		return
	}
	b.await("every kept write is found", func() string { return firstObstacle(b.machines, b.checkKept) })
}

// needsRecovery reports whether the log has forked, and each branch lacks a majority of its voters' Raft IDs.
func (b *branches) needsRecovery() (forked bool) {
	for _, m := range b.machines {
		own := m.process.said.Epochs
		behind := slices.ContainsFunc(b.machines, func(other *machine) bool {
			theirs := other.process.said.Epochs
			return len(theirs) > len(own) && slices.Equal(theirs[:len(own)], own)
		})
		if s := m.process.node.Status(); len(s.ForkedFrom) > 0 && !behind {
			intact := slices.DeleteFunc(s.Validators, func(v api.PeerStatus) bool { return !v.Reachable || !v.Voter })
			if forked = true; len(intact) > s.Voters/2 {
				return false
			}
		}
	}
	return forked
}

func (b *branches) emptyForksOf(p *process) {
	for _, name := range p.node.ForkedFrom() {
		if m := b.named(name); m.process.node.Stranded() {
			b.reach(forkEmptied)
			m.wipe()
			m.start()
		}
	}
}

func (b *branches) checkKept(p *process) (obstacle string) {
	info := p.node.Info()
	if len(info.Recoveries)+1 < len(b.epochs) {
		b.reach(epochForgotten)
	}
	for at, id := range b.paid {
		if kept, _ := info.KeptSince(at.Epoch); at.Position > kept {
			b.reach(writeUndone)
			continue
		}
		if applied, _ := p.node.Reader.Applied(); applied < at.Position {
			return "is behind"
		}
		r, found, err := p.node.Reader.Lookup(b.load.gateways[0].name, id)
		if reason := api.ReasonOf(err); reason == api.Repairing {
			return "is reading its IDs again"
		} else if reason != api.TooOld && (!found || r.Position != at.Position) {
			b.failf("%s has lost the write at position %d of epoch %d: %v", p, at.Position, at.Epoch, err)
		}
	}
	return ""
}
