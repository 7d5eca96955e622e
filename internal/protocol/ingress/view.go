package ingress

import (
	"cmp"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
)

// grantMemory is how long a grant still says something of the cluster's load.
const grantMemory = 10 * time.Second

// View is what the rest of a validator needs to know of its ingress.
type View struct {
	// Ready is set if there is a session, in a cluster that awaits no rejoins after a recovery.
	Ready bool
	// Limiting is set while the cluster holds gateways to their shares. Full disks end that,
	// since they take no writes, and the work that frees them must not wait for the rush's end.
	Limiting bool
	// Drained is set once it is Refusing, and no write waits for its answer.
	Drained bool
	Flow    api.FlowStatus
	// Wait is how long its slower writes take, or zero. Slow is what its commits say.
	Wait time.Duration
	Slow bool

	grant     *wire.Grant
	grantedAt time.Time
}

// View describes the ingress as it is now.
func (in *Ingress) View() (v View) {
	in.step(func() { v = in.view() })
	return v
}

func (in *Ingress) view() View {
	v := View{Drained: in.refusing, Wait: in.waits.known(), Slow: in.waits.slow, grant: in.lastGrant, grantedAt: in.lastGrantAt}
	if s := in.session; s != nil {
		v.Ready = !in.refusing && s.grant.Stop != string(api.CatchingUp)
		v.Limiting = in.gate.Limiting() && s.grant.Stop != string(api.NoSpace)
		v.Drained, v.Flow = in.refusing && s.held.Writes == 0, flowStatus(s.grant)
	}
	return v
}

// Ready is that of the View.
func (in *Ingress) Ready() bool { return in.View().Ready }

// Inheritance is the grant from which a new leader starts its flow control, so that a rush
// does not begin anew. No outage ends one. beforeStart stands in until there has been a grant.
func (v *View) Inheritance(now time.Time, beforeStart *wire.Grant) *wire.Grant {
	return cmp.Or(v.RecentGrant(now), flow.RushOf(cmp.Or(v.grant, beforeStart)))
}

// RecentGrant returns the last grant of any session, or nil if it is old.
func (v *View) RecentGrant(now time.Time) *wire.Grant {
	if now.Sub(v.grantedAt) > grantMemory {
		return nil
	}
	return v.grant
}
