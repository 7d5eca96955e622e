package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A request for floors waits for the last one's answer, but only so long, since that may be lost.
	floorPatience = 250 * time.Millisecond
	// floorRequests leaves most of a validator's commands to operators.
	floorRequests = 4
	// maxFloorAsks bounds the gateways' questions that one request gathers.
	maxFloorAsks = 8 << 10
)

// floorAsks gathers the gateways' questions, so that one message to the leader serves many.
type floorAsks struct {
	next     *wire.RaiseFloors
	done     []func(error)
	underWay int
	sentAt   time.Time
}

// DeadlineTime is the time of day by which deadlines pass. Any goroutine may call it.
func (n *Node) DeadlineTime() time.Time { return n.clock.steady(n.options.Now()) }

// FloorsFor returns what it takes to expire those of a gateway's IDs that are overdue, or nil if nothing.
// Only the gateway itself may ask for that. Any goroutine may call it.
func (n *Node) FloorsFor(gateway uint32, ids []api.ID) *wire.RaiseFloors {
	deadlines, timeOfDay := n.State.Deadlines(), n.DeadlineTime()
	var floors state.Floors
	for _, id := range ids {
		if created, _ := api.IDTime(id); !floors.Cover(created.UnixMilli()) && deadlines.Standing(record.Key{Gateway: gateway, ID: id}, timeOfDay) == state.Overdue {
			floors = floors.With(state.Floors{created.UnixMilli(), created.UnixMilli()})
		}
	}
	if floors == nil {
		return nil
	}
	return &wire.RaiseFloors{Epoch: deadlines.Epoch, Gateways: []*wire.GatewayDeadline{{Gateway: gateway, Floors: floors}}}
}

// ExemptionFor returns what it takes to keep the chances of a gateway's IDs, or nil if nothing. A floor that
// covers one still holds, since it may have been called expired. Only the gateway itself may ask for that. Any goroutine may call it.
func (n *Node) ExemptionFor(gateway uint32, ids []api.ID) *wire.RaiseFloors {
	deadlines := n.State.Deadlines()
	g := deadlines.Of(gateway)
	var exempt state.Floors
	for _, id := range ids {
		created, dated := api.IDTime(id)
		if at := created.UnixMilli(); dated && g != nil && !state.Floors(g.Floors).Cover(at) && !state.Floors(g.Exempt).Cover(at) {
			exempt = exempt.With(state.Floors{at, at})
		}
	}
	if exempt == nil {
		return nil
	}
	return &wire.RaiseFloors{Epoch: deadlines.Epoch, Exemptions: []*wire.GatewayDeadline{{Gateway: gateway, Exempt: exempt}}}
}

// RaiseFloors takes a result of FloorsFor or ExemptionFor. After it has succeeded, a read barrier brings those floors here.
func (n *Node) RaiseFloors(raise *wire.RaiseFloors, done func(error)) {
	switch a := &n.floorAsks; {
	case a.next == nil:
		a.next, a.done = raise, append(a.done, done)
	case a.next.Epoch == raise.Epoch && len(a.done) < maxFloorAsks:
		a.next.Gateways, a.done = append(a.next.Gateways, raise.Gateways...), append(a.done, done)
		a.next.Exemptions = append(a.next.Exemptions, raise.Exemptions...)
	default:
		done(leader.ErrNotRaised)
	}
	n.askForFloors(n.options.Now())
}

func (n *Node) askForFloors(now time.Time) {
	a := &n.floorAsks
	if a.next == nil || a.underWay >= floorRequests || a.underWay > 0 && now.Sub(a.sentAt) < floorPatience {
		return
	}
	raise, waiting := a.next, a.done
	a.next, a.done, a.sentAt = nil, nil, now
	a.underWay++
	n.Command(&wire.Command{RaiseFloors: raise}, func(_ api.CommandResult, err error) {
		a.underWay--
		if err != nil {
			err = leader.ErrNotRaised
		}
		for _, done := range waiting {
			done(err)
		}
	})
}
