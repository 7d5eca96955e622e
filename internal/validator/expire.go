package validator

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

// expire adds what a check-in's answer says of the deadline, and of the IDs that the gateway has listed.
func (v *Service) expire(ctx context.Context, s confirm.Log, gateway uint32, request *api.CheckIn, result api.CheckInResult) (_ api.CheckInResult, err error) {
	if ids := request.Expire; len(ids) > 0 {
		changeFor := v.node.FloorsFor
		if request.Exempt {
			changeFor = v.node.ExemptionFor
		}
		change := changeFor(gateway, ids)
		if request.ExpireIn != 0 && request.ExpireIn != change.GetEpoch() { // it may have payments to exempt first
			change = nil
		}
		if err := v.raiseFloors(ctx, change); err != nil {
			return result, err
		}
		result.Fates, result.FatesIn, err = rationFates(v.Reader, &v.ownLookups, gateway, ids, v.node.DeadlineTime())
	}
	result.Deadline = s.Deadlines().Public(gateway, v.node.DeadlineTime())
	return result, err
}

// fateReader is a reader.Reader.
type fateReader interface {
	AreNew(heads []record.Head, isNew []bool)
	Fates(gateway uint32, ids []api.ID, timeOfDay time.Time) (fates []api.Fate, epoch uint64, err error)
}

// rationFates takes a turn only if an ID needs a lookup. With no time for that, it leaves such IDs
// open and answers the rest from memory, or else one repeat would hold up every no that is asked beside it.
func rationFates(r fateReader, budget *lookupBudget, gateway uint32, ids []api.ID, timeOfDay time.Time) (fates []api.Fate, epoch uint64, err error) {
	heads, isNew := make([]record.Head, len(ids)), make([]bool, len(ids))
	for i, id := range ids {
		heads[i].Key = record.Key{Gateway: gateway, ID: id}
	}
	r.AreNew(heads, isNew)
	if turn := (lookupTurn{gateway, ids[0]}); slices.Contains(isNew, false) && budget.begin(time.Now(), turn) {
		fates, epoch, err = r.Fates(gateway, ids, timeOfDay)
		if budget.end(time.Now(), turn); api.ReasonOf(err) != api.LookupsBusy {
			return fates, epoch, err
		}
	}
	var fresh []api.ID
	for i, id := range ids {
		if isNew[i] {
			fresh = append(fresh, id)
		}
	}
	if len(fresh) == 0 {
		return nil, 0, errLookupsBusy
	}
	known, epoch, err := r.Fates(gateway, fresh, timeOfDay)
	if err != nil {
		return nil, 0, err
	}
	fates = slices.Repeat([]api.Fate{api.FateOpen}, len(ids))
	for i := range fates {
		if isNew[i] {
			fates[i], known = known[0], known[1:]
		}
	}
	return fates, epoch, nil
}

func (v *Service) raiseFloors(ctx context.Context, raise *wire.RaiseFloors) error {
	if raise == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if err, ok := call.Ask(ctx, v.gate.Loop, func(answer func(error)) { v.node.RaiseFloors(raise, answer) }); !ok || err != nil {
		return leader.ErrNotRaised
	}
	return v.Await(ctx, 0)
}

// addDeadlines adds what the gateways' pages lack.
func addDeadlines(s confirm.State, gateways []api.Gateway) {
	deadlines, registry := s.Deadlines(), s.Gateways.View()
	for i := 0; deadlines != nil && i < len(gateways); i++ {
		gateways[i].DeadlineMS = deadlines.Of(registry.Number(gateways[i].Name)).GetMillis()
	}
}
