package kafka

import (
	"testing"

	"github.com/weirlog/weir/api"
)

// Each epoch has one record, whose position is the epoch's ordinal.
func TestAForgottenEpochsOffsetIsRefusedAndNoOtherChanges(t *testing.T) {
	info := api.Info{Epoch: api.FirstEpoch}
	stored := map[uint64]int64{}
	const last = api.MaxRecoveries + 10
	for position := uint64(1); position <= last; position++ {
		stored[position] = numberingOf(info).after(position)
		child := api.Recovery{Epoch: api.LeastDatedEpoch + position*1_000_000, FromEpoch: info.Epoch, KeptThrough: position}
		info.Epoch, info.Recoveries = child.Epoch, append(info.Recoveries[max(0, len(info.Recoveries)+1-api.MaxRecoveries):], child)
	}
	now := numberingOf(info)
	for position, offset := range stored {
		remembered := position > last-api.MaxRecoveries
		if got, ok := now.readThrough(offset, last); ok != remembered || ok && got != position {
			t.Errorf("the offset after position %d reads as %d, %v", position, got, ok)
		}
	}
}
