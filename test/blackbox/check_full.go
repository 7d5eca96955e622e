package main

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// noticeFull is how long the cluster may go on accepting writes after a majority's disks fill.
const noticeFull = time.Second

// fullMajorities returns the faults in which a majority's disks were full.
func (f *facts) fullMajorities() []fault {
	return slices.DeleteFunc(slices.Clone(f.Faults), func(fault fault) bool { return fault.Full == nil })
}

func (f *fault) gainedOnFullDisks() int {
	gained := 0
	for _, node := range f.Nodes {
		gained += len(f.Full.Gained[node])
	}
	return gained
}

// checkNoRoom takes the faults in which the full disks stored nothing. Even with no reserve
// that is not all of them, since a file that a validator was about to delete makes room.
func checkNoRoom(f *facts, v *verdict) {
	for _, fault := range f.fullMajorities() {
		if fault.gainedOnFullDisks() == 0 {
			fault.Blocked, fault.Floor = firstNodes(len(f.Header.Endpoints)), stallTime
			checkBlocked(f, v, fault)
		}
	}
}

// checkStored looks in the validators' files for each write that was first sent and acknowledged while the disks were full.
func checkStored(f *facts, v *verdict) {
	for _, fault := range f.fullMajorities() {
		acknowledged, held := 0, 0
		for _, t := range f.tries {
			if !fault.holds(f.firstSent(t)) || !fault.holds(t.req.End) {
				continue
			}
			if t.Outcome == unknown {
				held++
			}
			if t.Outcome != committed {
				continue
			}
			acknowledged++
			copies := 0
			for _, gained := range fault.Full.Gained {
				if len(t.Trace) == traceBytes && bytes.Contains(gained, t.Trace) {
					copies++
				}
			}
			v.expect(copies > len(f.Header.Endpoints)/2, func() string { return fmt.Sprintf("%v during %q, with %d copies", t, fault.Name, copies) })
		}
		v.figures = append(v.figures, fmt.Sprintf("%s: %d acknowledged, %d unknown, and the full disks gained %d bytes",
			fault.Name, acknowledged, held, fault.gainedOnFullDisks()))
	}
}

// checkNoSpace allows the two other refusals that a validator gives when it has no session,
// and those that only an ordered request can get.
func checkNoSpace(f *facts, v *verdict) {
	for _, fault := range f.fullMajorities() {
		noticed, said := span{fault.Start + noticeFull, fault.End}, false
		for _, t := range f.tries {
			if t.Flaw == "" && t.req.HTTP != 0 && !f.proxied(t.req.call) && noticed.holds(f.firstSent(t)) && noticed.holds(t.req.End) {
				said = said || t.Reason == "no_space"
				v.expect(t.needNotNameOutage() || t.Outcome == refused && slices.Contains([]string{"no_space", "no_leader", "catching_up"}, t.Reason), t.String)
			}
		}
		v.expect(said, func() string { return fmt.Sprintf("no write was refused with no_space during %q", fault.Name) })
	}
}

// checkWhileFull judges the faults that left the reserves alone, which are those with commands.
func checkWhileFull(f *facts, v *verdict) {
	for _, fault := range f.fullMajorities() {
		if len(fault.Full.Commands) == 0 {
			continue
		}
		for _, c := range fault.Full.Commands {
			v.expect(c.HTTP == http.StatusOK, func() string { return fmt.Sprintf("a command (%v) during %q", c, fault.Name) })
		}
		late := span{fault.End - lastPart, fault.End}
		for node := range f.Header.Endpoints {
			served := slices.ContainsFunc(f.Reads, func(r read) bool {
				return r.Node == node && r.isPage() && r.MinPosition == 0 && late.holds(r.End)
			})
			v.expect(served, func() string {
				return fmt.Sprintf("endpoint %d served no default read at the end of %q", node, fault.Name)
			})
		}
	}
}
