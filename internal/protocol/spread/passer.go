package spread

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// A relay is overdue once its receipt is this late, beyond its distance and twice what is usual.
	// Virtual machines often stall for longer, and commits may be waiting.
	receiptPatience = 9 * time.Millisecond
	// receiptLost is when an overdue relay is tried again.
	receiptLost = time.Second
	// One byte in resentPart may be sent twice, so that a full network is not filled further.
	resentPart, mostResentBytes = 10, 8 << 20
)

// passer sends runs down their routes, for the leader or a relay. Each relay that it sends to
// says when it has passed a run on. If that is overdue, another takes the relay's place.
type passer struct {
	links  links
	relays []*awaited
	// usual is how much longer than its distance a receipt takes.
	usual      time.Duration
	spareBytes int
	// owed is the receipts that this validator has yet to send.
	owed []receipt
}

// awaited is the runs for which a relay has sent no receipt. The first few of them are overdue.
type awaited struct {
	name    string
	runs    []sentRun
	overdue int
}

type sentRun struct {
	*wire.Run
	at time.Time
}

type receipt struct {
	to  string
	end uint64
}

func (p *passer) awaitedFrom(name string) *awaited {
	i := slices.IndexFunc(p.relays, func(a *awaited) bool { return a.name == name })
	if i < 0 {
		i, p.relays = len(p.relays), append(p.relays, &awaited{name: name})
	}
	return p.relays[i]
}

func (p *passer) usable(now time.Time, name string) bool {
	return p.links.Reachable(now, p.links.Named(name)) && p.awaitedFrom(name).overdue == 0
}

// relay passes on a peer's run, if that is asked.
func (p *passer) relay(now time.Time, from string, run *wire.Run) {
	if len(run.PassTo) > 0 {
		p.pass(now, run, run.PassTo)
		p.owed = append(slices.DeleteFunc(p.owed, func(r receipt) bool { return r.to == from }), receipt{from, endOf(run)})
	}
}

func (p *passer) pass(now time.Time, run *wire.Run, routes []*wire.Route) {
	for _, route := range routes {
		if len(route.PassTo) > 0 && !p.usable(now, route.Name) {
			if other := p.standIn(now, route); other != nil {
				other.PassTo = append(other.PassTo, &wire.Route{Name: route.Name})
				route = other
			}
		}
		if p.links.Reachable(now, p.links.Named(route.Name)) {
			p.send(now, run, route)
		} else {
			p.pass(now, run, route.PassTo)
		}
	}
}

// standIn returns a route by which another of a relay's region reaches all that it would have, or nil.
func (p *passer) standIn(now time.Time, route *wire.Route) *wire.Route {
	for i, next := range route.PassTo {
		if p.usable(now, next.Name) && p.links.together(route.Name, next.Name) {
			return &wire.Route{Name: next.Name, PassTo: slices.Concat(next.PassTo, route.PassTo[:i], route.PassTo[i+1:])}
		}
	}
	return nil
}

func (p *passer) send(now time.Time, run *wire.Run, route *wire.Route) {
	run = &wire.Run{Term: run.Term, AfterIndex: run.AfterIndex, AfterTerm: run.AfterTerm, Entries: run.Entries, Commit: run.Commit, PassTo: route.PassTo}
	p.links.send(route.Name, &wire.Message{Run: run})
	if len(run.PassTo) > 0 {
		a := p.awaitedFrom(route.Name)
		a.runs, p.spareBytes = append(a.runs, sentRun{run, now}), min(p.spareBytes+size(run.Entries)/resentPart, mostResentBytes)
	}
}

func (p *passer) onReceipt(now time.Time, from string, end uint64) {
	a := p.awaitedFrom(from)
	if i := slices.IndexFunc(a.runs, func(r sentRun) bool { return endOf(r.Run) == end }); i >= 0 {
		p.usual += (min(p.lateness(now, a.name, a.runs[i]), 2*p.patience()) - p.usual) / loadMemory
		a.runs, a.overdue = slices.Delete(a.runs, 0, i+1), max(a.overdue-i-1, 0)
	}
}

func (p *passer) patience() time.Duration { return receiptPatience + 2*p.usual }

// lateness is past all patience once the link has closed.
func (p *passer) lateness(now time.Time, relay string, run sentRun) time.Duration {
	if peer := p.links.Named(relay); peer != nil {
		return now.Sub(run.at) - peer.Floor()
	}
	return now.Sub(run.at) + p.patience()
}

func (p *passer) advance(now time.Time) {
	for _, r := range p.owed {
		p.links.Send(r.to, wire.Control, &wire.Message{Passed: r.end})
	}
	p.owed = p.owed[:0]
	for _, a := range p.relays {
		for a.overdue < len(a.runs) && p.lateness(now, a.name, a.runs[a.overdue]) > min(p.patience(), receiptLost) {
			a.overdue++
			p.sendAgain(now, a.name, a.runs[a.overdue-1].Run)
		}
		for a.overdue > 0 && p.lateness(now, a.name, a.runs[0]) > receiptLost {
			a.runs, a.overdue = slices.Delete(a.runs, 0, 1), a.overdue-1
		}
	}
}

func (p *passer) sendAgain(now time.Time, relay string, run *wire.Run) {
	routes := run.PassTo
	if other := p.standIn(now, &wire.Route{Name: relay, PassTo: routes}); other != nil {
		routes = []*wire.Route{other}
	}
	for _, route := range routes {
		if p.spareBytes > 0 && p.usable(now, route.Name) {
			p.spareBytes -= size(run.Entries)
			p.send(now, run, route)
		}
	}
}
