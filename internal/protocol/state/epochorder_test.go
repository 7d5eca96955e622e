package state

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheReleaseBeforeCannotUseARestoreThatIsDated(t *testing.T) {
	for epoch, want := range map[uint64]record.Level{api.LeastDatedEpoch + 5: record.Level6, api.LeastDrawnEpoch + 5: record.Level5} {
		before := withBooks(t, record.Level5, 10).Snapshot()
		forced, err := before.Force(Forcing{Index: 100, Epoch: epoch, Members: []*wire.Member{{Name: "v1", Address: "v1:7400", Voter: 1}}})
		if err != nil || forced.Checkpoint.Format != uint32(want) {
			t.Errorf("epoch %d has a checkpoint of format %d, with %v", epoch, forced.Checkpoint.GetFormat(), err)
		}
	}
}

func TestALeaderDatesItsEpochOnceTheReleaseBeforeIsGoneOrAnOrderIsNeeded(t *testing.T) {
	const dated, drawn = api.LeastDatedEpoch + 5, api.LeastDrawnEpoch + 5
	for _, c := range []struct {
		level               record.Level
		epoch, after, other uint64
		dates               bool
	}{
		{record.Level5, api.FirstEpoch, 0, 0, false},
		{record.Level5, drawn, 0, drawn + 1, false},
		{record.Level6, drawn, 0, 0, true},
		{record.Level5, dated, 0, 0, true},
		{record.Level5, drawn, drawn + 1, 0, true},
		{record.Level5, drawn, 0, dated, true},
	} {
		got := NextEpochInLog(&wire.Cluster{Epoch: c.epoch, RaisedLevel: uint32(c.level)}, time.UnixMicro(dated+1), 77, c.after, c.other)
		if api.EpochIsDated(got) != c.dates || !api.EpochIsPossible(got) || api.EpochPrecedes(got, c.epoch) {
			t.Errorf("%+v gave epoch %d", c, got)
		}
	}
}
