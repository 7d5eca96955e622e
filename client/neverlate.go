package client

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// A restored log takes overdue payments, so there only the client can hold back an entry that is NeverLate.

var lateAndUnsent = api.Result{Outcome: api.Refused, Reason: api.Late, Message: "its deadline has passed, so it was not sent; ask for its fate"}

// unheardIn reports whether the log may have been restored since the gateway last asked for its deadline.
func (d *deadlines) unheardIn(epoch uint64) bool { return epoch > 1 && d.heardIn.Load() != epoch }

// learnDeadline asks for the deadline if an entry depends on it, since no answer to a write would tell of it.
func (g *Gateway) learnDeadline(ctx context.Context, epoch uint64, waiting []outgoing) (err error) {
	if g.deadlines.unheardIn(epoch) && slices.ContainsFunc(waiting, func(o outgoing) bool { return o.NeverLate }) {
		_, err = g.CheckIn(ctx)
	}
	return err
}

// holdsBack returns whether an entry must not be sent just now.
func (d *deadlines) holdsBack(epoch uint64) func(outgoing) bool {
	known, unheard, now := d.known.Load(), d.unheardIn(epoch), time.Now()
	return func(o outgoing) bool { return o.NeverLate && (unheard || known.tooLate(&o, now)) }
}

// refuseHeldBack is for a call that waits for no fate. It returns the entries that may be sent.
func (d *deadlines) refuseHeldBack(epoch uint64, waiting []outgoing) []outgoing {
	heldBack := d.holdsBack(epoch)
	return slices.DeleteFunc(waiting, func(o outgoing) bool {
		held := heldBack(o)
		if held {
			o.record(lateAndUnsent)
		}
		return held
	})
}
