package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// patience is the promised time for a healthy majority to drain the backlog.
	patience  = 60 * time.Second
	pollEvery = 50 * ms
)

var lastingFaults = []string{"partition", "mute", "deaf", "bulk lane cut", "pause", "kill", "power loss", "slow disk", "hung disk", "full disk"}

// await lets time pass until nothing is in the way of a goal. Its patience starts again only
// if the group that was healed turns out never to have been a majority.
func (w *world) await(goal string, obstacle func() string) {
	for began := w.now; ; w.pass(pollEvery) {
		why := obstacle()
		if why == "" {
			w.tell("DONE %s", goal)
			return
		}
		if w.now > max(began, w.healedAt)+patience {
			w.failf("no success within %v: %s; %s\n%s", patience, goal, why, w.describe())
		}
	}
}

func (w *world) describe() string {
	var text strings.Builder
	for _, m := range w.machines {
		if p := m.process; p != nil {
			s := p.node.Status()
			fmt.Fprintf(&text, "%s %s %s term %d leader %q last %d/%d applied {%v} base {%v} damaged %d: %s\n", m, s.RaftID, s.Phase,
				s.Term, s.Leader, p.said.GetLastTerm(), p.said.GetLastIndex(), p.said.GetApplied(), p.said.GetBase(), s.Storage.Damaged, s.Waiting)
		}
	}
	return fmt.Sprintf("%sthe log: %+v %v", &text, w.ledger.applied(), w.ledger.roster())
}

// firstObstacle asks of each machine in turn.
func firstObstacle(machines []*machine, obstacle func(*process) string) string {
	for _, m := range machines {
		if m.process == nil {
			return m.name + " is down"
		}
		if why := obstacle(m.process); why != "" {
			return m.name + " " + why
		}
	}
	return ""
}

func (w *world) notReady(machines []*machine) string {
	return firstObstacle(machines, func(p *process) string {
		if !p.node.Ingress.Ready() {
			return "has no session"
		}
		return ""
	})
}

// healMajority mends a bare majority of proved voters, and leaves each of the rest with a fault
// that does not end. If too few are proved, the promise needs every voter.
func (w *world) healMajority() {
	var healthy, spare []*machine
	ids, knownThrough := map[*machine]uint64{}, w.ledger.applied().Index
	for _, m := range shuffled(w.random, w.machines) {
		m.drive.fuse = 0
		if id, commit := m.identity(); id != 0 && m.proved {
			spare, ids[m], knownThrough = append(spare, m), id, min(knownThrough, commit)
		}
	}
	firstHealed, needsAll := w.now, false
	// While the members change, a majority means one of each configuration that a
	// validator may still be in.
	widen := func() (grew bool) {
		for _, c := range slices.Backward(w.ledger.configsFrom(knownThrough)) {
			for _, voters := range [][]uint64{c.Voters, c.VotersOutgoing} {
				outside := func(m *machine) bool { return !slices.Contains(voters, ids[m]) }
				lacking := len(voters)/2 + 1 - len(slices.DeleteFunc(slices.Clone(healthy), outside))
				fit := slices.DeleteFunc(without(spare, healthy...), outside)
				needsAll = needsAll || len(voters) > 0 && len(fit) < lacking
				fit = fit[:min(max(lacking, 0), len(fit))]
				healthy, grew = append(healthy, fit...), grew || len(fit) > 0
				// A change that the group has made itself since then buys it no time.
				if len(fit) > 0 && w.ledger.proposed[logEnd{w.ledger.marks[c.index].Term, c.index}] <= firstHealed {
					w.healedAt = w.now
				}
			}
		}
		return grew
	}
	if widen(); needsAll {
		w.reach("too few were proved")
		return
	}
	w.reach("a bare majority was healed")
	w.mend(healthy)
	for _, m := range without(w.machines, healthy...) {
		w.inject(faultNamed(pick(w.random, lastingFaults...)), []*machine{m}, never)
		// With two that are cut off in part, another majority could be as healthy as this.
		w.wholeCuts = true
	}
	w.awaitService(func() []*machine {
		if widen() {
			w.mend(healthy)
		}
		// A unanimous election may have been under way, and a vote in it costs the proof.
		if needsAll || slices.ContainsFunc(w.staying(healthy), func(m *machine) bool { return !m.proved }) {
			w.reach("a healed majority lost its proof")
			w.mend(w.machines)
			w.giveUpAwaitedCopies()
		}
		return w.staying(healthy)
	})
}

// giveUpAwaitedCopies empties a copied folder whose log holds up an election. The run has counted it among the lost ones.
func (w *world) giveUpAwaitedCopies() {
	for _, m := range w.machines {
		if p := m.process; p != nil && p.said.GetMovedId() != 0 && slices.Contains(p.node.Status().Awaited, m.name) {
			w.reach("a copy held up an election")
			m.wipe()
			m.start()
		}
	}
}

// mend ends the faults of a group, and on the paths inside it.
func (w *world) mend(group []*machine) {
	w.tell("HEAL %v", group)
	w.onPaths(group, group, func(p *path) { *p = path{} })
	for _, m := range group {
		m.downUntil, m.drive.hungUntil, m.drive.slowUntil = 0, 0, 0
		m.drive.disk.SetCapacity(memdisk.Unlimited)
		m.start()
		if p := m.process; p != nil {
			p.pause(w.now)
		}
	}
}

// awaitService waits until the backlog has drained, all credit is back, and a
// new write has committed and been read through each of a group.
func (w *world) awaitService(group func() []*machine) {
	probes := map[*machine]*probe{}
	w.await("the backlog drains, and writes and reads pass", func() string {
		members := group()
		if why := firstObstacle(members, (*process).undrained); why != "" {
			return why
		}
		var why string
		for _, m := range members {
			if probes[m] == nil || w.overtaken(probes[m], probes) {
				probes[m] = &probe{content: w.newWrite(w.load.gateways[0])}
			}
			why = cmp.Or(probes[m].advance(m.process), why)
		}
		return why
	})
}

func (p *process) undrained() string {
	s := p.node.Status()
	s.Ingress = p.node.Ingress.Status()
	ceiling := state.Ceiling(p.ledger.state.Cluster()).Writes
	switch {
	case !s.Ready:
		return "has no session"
	case p.load.waiting[p] > 0:
		return "has not answered a request"
	case s.Ingress.Backlog != 0 || s.Ingress.BacklogBytes != 0 || s.Ingress.Unresolved != 0 || s.Flow.Backlog != 0 || s.Storage.UncommittedWrites != 0:
		return fmt.Sprintf("has a backlog: %+v %+v", s.Ingress, s.Flow)
	case s.Ingress.Ceiling != ceiling || s.Ingress.CreditBytes <= 0:
		return fmt.Sprintf("lacks credit: %+v %+v", s.Ingress, s.Flow)
	case s.Ingress.Forwarded > s.Ingress.Accepted:
		p.failf("%s has forwarded %d writes, and accepted %d", p, s.Ingress.Forwarded, s.Ingress.Accepted)
	}
	return ""
}

// probe is a new write, and then a read, through one validator.
type probe struct {
	*content
	read bool
}

// overtaken reports whether a probe was rightly called too old: the probes share a gateway, and
// the log has forgotten a later one. That answer is final, so only a new ID can commit.
func (w *world) overtaken(pr *probe, probes map[*machine]*probe) bool {
	if pr.tooOld == nil || pr.position != 0 {
		return false
	}
	horizon := w.ledger.state.Cluster().GetHorizon().GetPosition()
	for _, other := range probes {
		if other.position != 0 && other.position <= horizon && bytes.Compare(other.id[:], pr.id[:]) > 0 {
			w.reach("probe overtaken by a forgotten one")
			return true
		}
	}
	return false
}

func (pr *probe) advance(p *process) (obstacle string) {
	switch {
	case pr.position == 0:
		p.submit(p, pr.attempt())
		return p.name + " has not committed a new write"
	case !pr.read:
		p.readLatest(p, func(served bool) { pr.read = pr.read || served })
		return p.name + " has not served a read"
	}
	return ""
}

func (w *world) members() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return w.ledger.roster().Member(m.name) == nil })
}

// healAll ends every fault. Each member must take its place again, and hold the whole log.
func (w *world) healAll() {
	w.mend(w.machines)
	w.await("every member is current", func() string {
		w.allowGrowth()
		w.giveUpAwaitedCopies()
		return cmp.Or(w.operator.busy(), firstObstacle(w.members(), (*process).outOfPlace))
	})
	w.await("the log is at the newest level", func() string {
		if level := w.ledger.state.Level(); level != record.NewestLevel {
			return fmt.Sprint("it is at level ", level)
		}
		return ""
	})
	w.awaitService(w.members)
	w.await("no member starts past the trim point", func() string {
		return firstObstacle(w.members(), func(p *process) string {
			if first := p.node.Reader.First(); first > w.ledger.state.Cluster().GetTrim().GetPosition()+1 {
				return fmt.Sprint("starts at position ", first)
			}
			return p.outOfPlace()
		})
	})
	next := map[*process]uint64{}
	w.await("every member gives the whole log", func() string {
		return firstObstacle(w.members(), func(p *process) string {
			if next[p] = w.ledger.read(p, max(next[p], p.node.Reader.First()), api.MaxPageRecords); next[p] <= w.ledger.last {
				return fmt.Sprintf("cannot read position %d", next[p])
			}
			return ""
		})
	})
	if waiting := len(w.ledger.deferred); waiting > 0 {
		w.failf("%d checks still wait for the ledger", waiting)
	}
	if applied := w.ledger.applied().Position; applied != w.ledger.last {
		w.failf("the log ends at position %d, and %d was acknowledged", applied, w.ledger.last)
	}
}

func (p *process) outOfPlace() string {
	member := p.ledger.roster().Member(p.name)
	switch id := p.said.GetRaftId(); {
	case member.Leaving:
		return "has not been removed"
	case member.Replica && member.Learner != id, !member.Replica && (member.Voter != id || member.Learner != 0):
		return "has not taken its place"
	case p.said.GetApplied().GetPosition() < p.ledger.last || !p.node.Current():
		return "is behind"
	}
	for _, v := range p.node.Status().Validators {
		if v.Name == p.name && !v.Current {
			return "says that " + v.Why
		}
	}
	return ""
}
