package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// balanced is a proxy whose answers to ConfirmInfo come from the listed validators by turns.
type balanced struct {
	*fake
	behind []api.Info
	asked  atomic.Int32
}

func (b *balanced) ConfirmInfo(context.Context) (api.Info, error) {
	return b.behind[int(b.asked.Add(1)-1)%len(b.behind)], nil
}

func TestConfirmPassesOverOldValidatorsThatAreNotCurrent(t *testing.T) {
	current := api.Info{LogID: testLog, Epoch: 1, Level: 4}
	confirmed := current
	confirmed.Confirmed = true
	for name, stale := range map[string]api.Info{
		"empty":         {},
		"cut off":       {LogID: testLog, Epoch: 1, Level: 3, EpochUnconfirmed: true},
		"behind":        {LogID: testLog, Epoch: 1, Level: 3, Behind: true},
		"another epoch": {LogID: testLog, Epoch: 9, Level: 3},
		"another log":   {LogID: api.LogID{2}, Epoch: 1, Level: 3, Confirmed: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			confirm := func(behind ...api.Info) (client.View, error) {
				_, gateway := connect(t, client.Config{Transports: []client.Transport{&balanced{fake: newFake(), behind: behind}}})
				return gateway.Confirm(t.Context())
			}
			if view, err := confirm(stale); err == nil {
				t.Errorf("%s, alone, gave %+v", name, view)
			}
			for _, good := range []api.Info{current, confirmed} {
				if view, err := confirm(stale, good); err != nil || view.Level != 4 || view.LevelMayLag() == good.Confirmed {
					t.Errorf("%s, beside %+v, gave %+v and %v", name, good, view, err)
				}
			}
		})
	}
}
