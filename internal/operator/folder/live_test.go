package folder

import (
	"context"
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestWhatCountsAsARunningCluster(t *testing.T) {
	ours := api.LogID{1}
	old := &wire.Cluster{LogId: ours[:], Roster: &wire.Roster{Members: []*wire.Member{
		{Address: "a", Voter: 1}, {Address: "b", Voter: 2}, {Address: "c", Voter: 3},
	}}}
	type answer struct {
		wire.Standing
		err error
	}
	working, mute := answer{Standing: wire.Standing{LogID: ours, Working: true}}, answer{err: wire.ErrNoStanding}
	for name, c := range map[string]struct {
		answers map[string]answer
		live    bool
	}{
		"silence":                         {},
		"a survivor with no majority":     {map[string]answer{"a": {Standing: wire.Standing{LogID: ours}}}, true},
		"an empty validator":              {answers: map[string]answer{"a": {}}},
		"another log":                     {answers: map[string]answer{"a": {Standing: wire.Standing{LogID: api.LogID{2}, Working: true}}}},
		"one member that will not say":    {map[string]answer{"a": mute}, true},
		"one member with a majority":      {map[string]answer{"c": working}, true},
		"a member added since the backup": {map[string]answer{"d": working}, true},
	} {
		founder := Founder{Peers: map[string]string{"v4": "d"}, Inquire: func(_ context.Context, address string) (wire.Standing, error) {
			if a, ok := c.answers[address]; ok {
				return a.Standing, a.err
			}
			return wire.Standing{}, errors.New("no answer")
		}}
		if err := founder.checkDown(t.Context(), old); errors.Is(err, ErrLive) != c.live || !c.live && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
