package reader

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

var errFloorsAhead = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has yet to fill its log; ask another")

// Fates says what has become of some of a gateway's IDs, and in which epoch. It needs no read barrier to be
// right, since it looks for an ID only after it has seen the floor, behind which no payment can follow.
func (r *Reader) Fates(gateway uint32, ids []api.ID, timeOfDay time.Time) (fates []api.Fate, epoch uint64, err error) {
	deadlines := r.state.Deadlines()
	if epoch = r.state.Cluster().GetEpoch(); deadlines != nil {
		if epoch = deadlines.Epoch; r.applied.Load().Index < deadlines.Since {
			return nil, 0, errFloorsAhead
		}
	}
	index := r.index.Load()
	if index == nil {
		return nil, 0, errFloorsAhead
	}
	fates = make([]api.Fate, len(ids))
	for i, id := range ids {
		key := record.Key{Gateway: gateway, ID: id}
		standing := deadlines.Standing(key, timeOfDay)
		match, err := r.locate(index, key)
		switch {
		case err != nil:
			return nil, 0, err
		case match.Position != 0:
			fates[i] = api.FateHeld
		case standing == state.Exempt:
			fates[i] = api.FateExempt
		case standing != state.Floored:
			fates[i] = api.FateOpen
		case match.Forgotten != 0 || r.state.LookupOfLost(key) != nil:
			fates[i] = api.FateTooOld
		default:
			fates[i] = api.FateExpired
		}
	}
	if now := r.state.Deadlines(); deadlines != nil && (now == nil || now.Since != deadlines.Since) { // the index may be of another log by now
		return nil, 0, errFloorsAhead
	}
	return fates, epoch, nil
}
