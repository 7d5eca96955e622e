package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// telling is a validator that says of itself what a test sets.
type telling struct {
	*fake
	info *api.Info
}

func (v telling) Info(context.Context) (api.Info, error) { return *v.info, nil }

func TestWhichEpochsMoveAWriter(t *testing.T) {
	const dated, drawn = api.LeastDatedEpoch + 50, 1<<52 + 50
	from := func(parent, epoch uint64) api.Info {
		return api.Info{Epoch: epoch, Recoveries: []api.Recovery{{Epoch: epoch, FromEpoch: parent}}}
	}
	for name, c := range map[string]struct {
		own, other api.Info
		moves      bool
	}{
		"a later one of another branch":           {from(1, dated), from(1, dated+1), true},
		"an earlier one of another branch":        {from(1, dated), from(1, dated-1), false},
		"one that takes no writes":                {from(1, dated), api.Info{Epoch: dated + 1, EpochUnconfirmed: true}, false},
		"its parent":                              {from(dated-1, dated), from(1, dated-1), false},
		"its random parent":                       {from(drawn, dated), from(1, drawn), false},
		"the first":                               {from(1, dated), api.Info{Epoch: api.FirstEpoch}, false},
		"a dated one after a random one":          {from(1, drawn), from(1, dated), true},
		"a random one after the first":            {api.Info{Epoch: api.FirstEpoch}, api.Info{Epoch: drawn}, true},
		"a random child":                          {from(1, drawn), from(drawn, drawn-1), true},
		"a random child of a dated one":           {from(1, dated), from(dated, drawn), true},
		"the random parent of a random one":       {from(drawn+1, drawn), from(1, drawn+1), false},
		"a random one that may be earlier or not": {from(1, drawn), from(1, drawn+1), false},
	} {
		for _, restarted := range []bool{false, true} { // and so knows nothing but the number of its own
			info := c.own
			info.LogID = testLog
			weir, err := client.New(client.Config{LogID: testLog, Epoch: c.own.Epoch, Transports: []client.Transport{telling{newFake(), &info}}})
			if err == nil && !restarted {
				_, err = weir.Identity(t.Context())
			}
			if err != nil {
				t.Fatal(err)
			}
			info, info.LogID = c.other, testLog
			if _, err := weir.Info(t.Context()); err != nil {
				t.Fatal(err)
			}
			brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond) // one that moves it needs no request
			_, err = weir.Identity(brief)
			if cancel(); errors.As(err, new(*client.EpochError)) != c.moves {
				t.Errorf("%s gave %v; restarted: %v", name, err, restarted)
			}
		}
	}
}

func TestNoAnswerFromBeforeAGrowthIsCalledKept(t *testing.T) {
	info := api.Info{LogID: testLog, Epoch: 3, Recoveries: []api.Recovery{{Epoch: 2, FromEpoch: 1, KeptThrough: 5, Lossless: true}, {Epoch: 3, FromEpoch: 2, KeptThrough: 7}}}
	weir, err := client.New(client.Config{LogID: testLog, Transports: []client.Transport{telling{newFake(), &info}}})
	if err != nil {
		t.Fatal(err)
	}
	for epoch, want := range map[uint64]uint64{1: 0, 2: 7} {
		if kept, err := weir.KeptThrough(t.Context(), epoch); kept != want || err != nil {
			t.Errorf("since epoch %d it has kept %d, %v; want %d", epoch, kept, err, want)
		}
	}
}
