package sequencer

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// floorsEvery spaces the commands that raise floors. One serves all gateways.
	floorsEvery = 50 * time.Millisecond
	// maxFloorRequests is more than all validators have under way.
	maxFloorRequests = 256
)

// floors is the requests to raise gateways' floors. One command is under way at a time.
type floors struct {
	waiting, asked []floorRequest
	// proposed has what the command at index makes of its gateways' floors, until that has been applied.
	proposed   map[uint32]state.Floors
	index      uint64
	proposedAt time.Time
}

type floorRequest struct {
	gateways, exemptions []*wire.GatewayDeadline
	done                 func(raised bool)
}

// RaiseFloors takes the times of overdue IDs. It reports true once floors that cover them have been applied.
func (s *Sequencer) RaiseFloors(raise *wire.RaiseFloors, done func(raised bool)) {
	d := s.State.Deadlines()
	// The asker may have applied a gateway's first deadline sooner. Until this one has, anyLate would let payments follow the floor.
	unknown := func(g *wire.GatewayDeadline) bool { return d.Of(g.Gateway) == nil }
	if d == nil || d.Epoch != raise.Epoch || slices.ContainsFunc(raise.Gateways, unknown) || len(s.floors.waiting) >= maxFloorRequests {
		done(false)
		return
	}
	s.floors.waiting = append(s.floors.waiting, floorRequest{raise.Gateways, raise.Exemptions, done})
}

func (s *Sequencer) advanceFloors(now time.Time, applied uint64) {
	f, deadlines := &s.floors, s.State.Deadlines()
	if deadlines == nil && !s.State.MayHaveLost() || f.index > applied {
		return
	}
	if f.answer(true); now.Sub(f.proposedAt) < floorsEvery {
		return
	}
	raise := &wire.RaiseFloors{Epoch: s.State.Cluster().GetEpoch(), Start: s.State.DeadlineStartDue(s.DeadlineTime(now))}
	if raise.Start == nil && len(f.waiting) == 0 {
		return
	}
	f.asked, f.waiting, f.proposedAt = f.waiting, nil, now
	raised, exempted := f.join(deadlines)
	raise.Spans, raise.Exemptions = state.PackFloors(raised), exempted
	data, err := proto.Marshal(&wire.Command{RaiseFloors: raise})
	ok := err == nil
	if ok {
		f.index, ok = s.Propose(record.CommandData(data))
	}
	if !ok {
		f.answer(false)
	}
}

// join makes one list of the requests' floors and one of their exemptions, and notes the floors that the state will have with those.
func (f *floors) join(deadlines *state.Deadlines) (raised, exempted []*wire.GatewayDeadline) {
	for _, request := range f.asked {
		raised, exempted = append(raised, request.gateways...), append(exempted, request.exemptions...)
	}
	raised = eachOnce(raised)
	f.proposed = make(map[uint32]state.Floors, len(raised))
	for _, g := range raised {
		f.proposed[g.Gateway] = state.Floors(deadlines.Of(g.Gateway).GetFloors()).With(g.Floors)
	}
	return raised, eachOnce(exempted)
}

// eachOnce joins the times of each gateway.
func eachOnce(gateways []*wire.GatewayDeadline) (joined []*wire.GatewayDeadline) {
	listed := map[uint32]*wire.GatewayDeadline{}
	for _, g := range gateways {
		all := listed[g.Gateway]
		if all == nil {
			all = &wire.GatewayDeadline{Gateway: g.Gateway}
			listed[g.Gateway], joined = all, append(joined, all)
		}
		all.Floors, all.Exempt = state.Floors(all.Floors).With(g.Floors), state.Floors(all.Exempt).With(g.Exempt)
	}
	return joined
}

func (f *floors) answer(raised bool) {
	for _, request := range f.asked {
		request.done(raised)
	}
	f.asked, f.proposed, f.index = nil, nil, 0
}

// anyLate reports whether a run has a payment that is overdue, or that would follow a floor which covers it.
// A floor counts from its proposal, since a validator may apply it, and say expired, before this one does.
func (s *Sequencer) anyLate(r *run) bool {
	deadlines := s.State.Deadlines()
	if !deadlines.Any() {
		return false
	}
	timeOfDay := s.DeadlineTime(s.now)
	return slices.ContainsFunc(r.heads(), func(h record.Head) bool {
		if h.Void || deadlines.Of(h.Gateway) == nil {
			return false
		}
		created, dated := api.IDTime(h.ID)
		return deadlines.Standing(h.Key, timeOfDay).Late() || dated && s.floors.proposed[h.Gateway].Cover(created.UnixMilli())
	})
}
