package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const operatorPatience = time.Second

// operator is the administration under way.
type operator struct {
	adding, removing [maxMachines]bool
	// unfinished counts the commands that are being repeated until they are answered.
	unfinished int
	// trims holds the indexes through which it has asked to trim.
	trims    []uint64
	ticketed map[string]*command
	// latestRun is the latest time at which a command that has run was begun.
	latestRun time.Duration
}

// found starts the machines, founds the log and registers the gateways.
func (w *world) found() {
	w.operator.ticketed = map[string]*command{}
	w.dial()
	for _, m := range w.machines {
		m.keepDown(w.between(0, 50*ms))
	}
	over := false
	defer func() { over = true }()
	for range w.plan.foundingFaults {
		w.after(w.around(200*ms), func() {
			if !over { // or else it would fall in the midst of a script
				w.inject(faultNamed(pick(w.random, "kill", "power loss", "partition")), w.victims(), w.now+w.around(100*ms))
			}
		})
	}
	founded := false
	w.await("the log is founded", func() string {
		if p := w.machines[0].process; p != nil && !founded {
			p.onLoop(func() {
				p.node.Found(api.Found{Lab: true, Signatures: api.Synthetic, Bound: w.plan.bound},
					func(_ api.CommandResult, err error) { founded = founded || err == nil })
			})
		}
		if !founded {
			return "the founder has not agreed"
		}
		return w.notReady(w.machines)
	})
	w.insist(&api.Command{AddGateways: w.newGateways()})
	retention := w.plan.retention
	if retention.RememberIDSeconds == nil {
		retention.RememberIDSeconds = new(int64(0)) // no run lasts the days of the default
	}
	w.insist(&api.Command{SetRetention: retention.Change()})
	w.await("the gateways are registered", w.operator.busy)
}

func (o *operator) busy() string {
	if o.unfinished > 0 {
		return fmt.Sprintf("%d commands are unanswered", o.unfinished)
	}
	return ""
}

// staying leaves out the machines that the operator is removing.
func (w *world) staying(machines []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return w.operator.removing[m.number] })
}

// anyRunning returns a process, or nil if the machine drawn is down or in an earlier epoch.
func (w *world) anyRunning() *process {
	if p := pick(w.random, w.machines...).process; p != nil && !p.stale() {
		return p
	}
	return nil
}

// sendOnce sends a command once. done may be nil, and may never be called.
func (w *world) sendOnce(command *api.Command, done func(api.CommandResult, error)) {
	if p := w.anyRunning(); p != nil {
		w.try(p, w.newCommand(command), done)
	}
}

// insist repeats a command until it is carried out or rejected.
func (w *world) insist(command *api.Command) {
	w.operator.unfinished++
	c, answered := w.newCommand(command), false
	var try func()
	try = func() {
		if answered {
			return
		}
		w.after(w.between(100*ms, operatorPatience), try)
		p := w.anyRunning()
		if p == nil {
			return
		}
		w.try(p, c, func(_ api.CommandResult, err error) {
			if !answered && (err == nil || api.ReasonOf(err) == api.Rejected) {
				answered = true
				w.operator.unfinished--
			}
		})
	}
	try()
}

func (w *world) changeKeys() {
	g := pick(w.random, w.load.gateways[1:]...) // the first is kept for probes
	switch w.random.IntN(5) {
	case 0:
		w.sendOnce(&api.Command{RevokeGateway: &api.Named{Name: g.name}}, nil)
	case 1:
		w.sendOnce(&api.Command{RetireKeys: &api.Named{Name: g.name}}, nil)
	default:
		signer, public := w.newKey()
		rotation := &api.RotateGateway{Name: g.name, PublicKey: public, KeepOld: w.chance(0.3)}
		w.sendOnce(&api.Command{RotateGateway: rotation}, func(result api.CommandResult, err error) {
			if err == nil {
				g.keys = append(g.keys, key{result.KeyVersion, signer})
			}
		})
	}
}

func (w *world) trim() {
	p := w.anyRunning()
	if p == nil || p.paused() {
		return
	}
	applied, _ := p.node.Reader.Applied()
	p.trimThrough(applied - w.random.Uint64N(applied/4+1))
}

func (p *process) trimThrough(position uint64) {
	c := p.newCommand(&api.Command{Trim: &api.Through{Position: position}})
	var err error
	if c.trim, err = p.node.Reader.TrimMark(position); err == nil {
		p.operator.trims = append(p.operator.trims, c.trim.Index)
		p.try(p, c, nil)
	}
}

func (w *world) addValidator() {
	if len(w.machines) == w.plan.validators+maxAdded {
		return
	}
	m, replica := w.addMachine(), w.chance(0.3)
	w.operator.adding[m.number] = !replica
	m.keepDown(w.between(w.now, min(w.now+time.Second, w.faultsEnd)))
	w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address(), Replica: &replica}})
	w.at(w.between(w.now, w.faultsEnd), w.allowGrowth)
}

// removeValidator leaves the machine running, as a forgetful operator would.
func (w *world) removeValidator(m *machine) {
	if w.operator.unfinished == 0 && w.ledger.roster().Member(m.name) != nil && w.canSpare(m) {
		w.operator.adding[m.number], w.operator.removing[m.number] = false, true
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: m.name}})
	}
}
