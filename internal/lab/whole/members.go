package whole

import (
	"context"
	"fmt"
	"slices"

	"github.com/weirlog/weir/api"
)

// changesOfMembers adds and removes validators as the runbook says.
func changesOfMembers(w *world) feature {
	c := w.cluster
	spares := c.machines[w.validators:]
	return feature{chores: []act{{"a change of members", func(d *dice) {
		members := c.members()
		if len(spares) > 0 && (len(members) <= 3 || d.chance(0.5)) {
			h := spares[0]
			spares = spares[1:]
			w.must(c.layout.Add(member(h)))
			h.bringUp()
			c.setMembers(append(members, h))
			w.command(api.Command{AddValidator: &api.AddValidator{Name: h.name, Address: member(h).PeerAddress()}})
			w.command(api.Command{Grow: true})
			w.reach("an added validator")
			return
		}
		// With the archive's key gone, readers would rightly be told that records are.
		if h := pick(d, members...); len(members) > 3 && !slices.Contains(c.keyHolders, h) {
			w.commandUntil(api.Command{RemoveValidator: &api.Named{Name: h.name}}, func(status api.Status) bool {
				return status.Ready && !slices.ContainsFunc(status.Validators, func(listed api.PeerStatus) bool { return listed.Name == h.name })
			})
			w.command(api.Command{Grow: true})
			c.setMembers(slices.DeleteFunc(members, func(other *host) bool { return other == h }))
			c.awaitWhole()
			w.must(c.layout.Remove(h.name))
			w.await(func() string { return c.stillCounts(h) })
			h.takeDown(d, stopped)
			w.reach("a removed validator")
		}
	}}}}
}

// stillCounts says what backlog a validator reports, though it knows of its removal.
func (c *cluster) stillCounts(h *host) string {
	status, err := c.only[h].Status(context.Background())
	if in := status.Ingress; err == nil && status.Phase == api.PhaseRemoved && in.Backlog+in.Unresolved > 0 {
		return fmt.Sprintf("the removed %s counts %d writes, and %d unresolved", h, in.Backlog, in.Unresolved)
	}
	return ""
}
