package whole

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// victims are one validator, some, or all.
func (c *cluster) victims(d *dice) []*host {
	members := shuffled(d, c.members())
	if d.chance(0.4) {
		return []*host{c.leader(d)}
	}
	return members[:pick(d, 1, 1, 2, len(members))]
}

// machineFaults end processes, cut the power and stall disks.
func machineFaults(w *world) feature {
	end := func(how ending, whom func(*dice) []*host) func(*dice) {
		return func(d *dice) {
			victims := whom(d)
			if how == rebooted && w.cluster.isRegrowing() {
				return
			}
			for _, h := range victims {
				h.takeDown(d, how)
			}
			for _, h := range victims {
				if h == victims[0] || d.chance(0.3) {
					w.hold(d)
				}
				h.bringUp()
			}
		}
	}
	aUser := func(d *dice) []*host { return []*host{pick(d, w.users()...)} }
	return feature{faults: []act{
		{"a validator's stop", end(stopped, w.cluster.victims)},
		{"a validator's kill", end(killed, w.cluster.victims)},
		{"a validator's power cut", end(rebooted, w.cluster.victims)},
		{"a user's stop", end(stopped, aUser)},
		{"a user's kill", end(killed, aUser)},
		{"a user's power cut", end(rebooted, aUser)},
		{"a stalled disk", func(d *dice) {
			lasts := d.between(0, pick(d, 500*time.Millisecond, 8*time.Second))
			for _, h := range w.cluster.victims(d) {
				w.tell("%s's disk stalls for %v", h, lasts)
				h.stalledUntil.Store(int64(w.now() + lasts))
			}
			time.Sleep(lasts)
		}},
		{"a full disk", func(d *dice) {
			for _, h := range w.cluster.victims(d) {
				w.tell("%s's disk is full", h)
				h.full.Add(1)
				defer w.tell("%s's disk has room", h)
				defer h.full.Add(-1)
			}
			w.hold(d)
		}},
		{"a handover", func(*dice) {
			ctx, cancel := context.WithTimeout(w.busy, time.Second)
			defer cancel()
			_, err := w.cluster.operator.Admin(ctx, api.Command{MoveLeader: &api.Named{}})
			w.tell("the leader was asked to hand over: %v", err)
		}},
	}}
}

// networkFaults cut links, between validators and between them and their users.
func networkFaults(w *world) feature {
	cut := func(d *dice, these, those []*host) {
		defer w.cut(these, those, d.chance(0.2))()
		w.hold(d)
	}
	rest := func(these []*host) []*host {
		return slices.DeleteFunc(slices.Clone(w.cluster.machines), func(h *host) bool { return slices.Contains(these, h) })
	}
	return feature{faults: []act{
		{"a partition", func(d *dice) {
			these := w.cluster.victims(d)
			cut(d, these, rest(these))
		}},
		{"a cut between two validators", func(d *dice) {
			two := shuffled(d, w.cluster.members())
			cut(d, two[:1], two[1:2])
		}},
		{"a validator that nobody reaches", func(d *dice) {
			these := w.cluster.victims(d)[:1]
			cut(d, these, append(rest(these), w.users()...))
		}},
		{"a user that reaches nobody", func(d *dice) { cut(d, []*host{pick(d, w.users()...)}, w.cluster.machines) }},
		{"a cut of users", func(d *dice) {
			users := shuffled(d, w.users())
			cut(d, users[:1+d.upTo(len(users))], w.cluster.victims(d))
		}},
	}}
}

// cut loses what these hosts send to those, and unless it is one way, what comes back.
func (w *world) cut(these, those []*host, oneWay bool) (heal func()) {
	w.tell("%v are cut from %v (one way: %t)", these, those, oneWay)
	var heals []func()
	for _, a := range these {
		for _, b := range those {
			if heals = append(heals, w.network.Cut(a.address, b.address)); !oneWay {
				heals = append(heals, w.network.Cut(b.address, a.address))
			}
		}
	}
	return func() {
		w.tell("%v are joined to %v", these, those)
		for _, heal := range heals {
			heal()
		}
	}
}
