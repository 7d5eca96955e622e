package retention

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

func TestOnlyARecentReadingOfTheArchiveAllowsATrim(t *testing.T) {
	k := Keeper{State: &state.State{}}
	for _, step := range []struct {
		what                    string
		second                  int64
		term, read, asked       uint64
		replaying               bool
		wantChecked, wantWaited uint64
	}{
		{what: "a start finds an old reading", term: 1, read: 20, wantChecked: 10},
		{what: "it replays another", term: 1, read: 30, replaying: true, wantChecked: 10},
		{what: "a trim asks", term: 1, read: 30, asked: 90, wantChecked: 10, wantWaited: 90},
		{what: "the reading moves", second: 8, term: 1, read: 50, asked: 90, wantChecked: 50, wantWaited: 90},
		{what: "a smaller trim asks", second: 16, term: 1, read: 60, asked: 70, wantChecked: 60, wantWaited: 90},
		{what: "the first has given up", second: 18, term: 1, read: 60, wantChecked: 60},
		{what: "the reading has stopped", second: 26, term: 1, read: 60, wantChecked: 10},
		{what: "another begins", second: 27, term: 1, read: 40, wantChecked: 40},
		{what: "a leader is elected", second: 27, term: 2, read: 40, wantChecked: 10},
	} {
		k.State.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: &wire.Cluster{
			Roster: &wire.Roster{Members: []*wire.Member{{Name: "v1", Voter: 1}}}, Trim: &wire.Mark{Position: 10},
			Archive: &wire.Archive{Witnesses: []string{"v1"}, Progress: &wire.ArchiveProgress{Position: 100, Checked: step.read}},
		}}})
		now := time.Unix(step.second, 0)
		k.NoteCheck(now, step.term, step.replaying)
		if checked := k.AskForCheck(now, step.asked); checked != step.wantChecked || k.Waiting != step.wantWaited {
			t.Errorf("when %s, a trim may reach %d, and one waits for %d", step.what, checked, k.Waiting)
		}
	}
}
