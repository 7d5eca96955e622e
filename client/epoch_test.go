package client_test

import (
	"context"
	"errors"
	"testing"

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
	const own = 50
	for name, c := range map[string]struct {
		other api.Info
		moves bool
	}{
		"a lower number that works":      {api.Info{Epoch: 20}, true},
		"a higher number that works":     {api.Info{Epoch: 80}, true},
		"one that takes no writes":       {api.Info{Epoch: 80, EpochUnconfirmed: true}, false},
		"its parent, of a higher number": {api.Info{Epoch: 90}, false},
		"the first":                      {api.Info{Epoch: api.FirstEpoch}, false},
	} {
		info := api.Info{LogID: testLog, Epoch: own, Recoveries: []api.Recovery{{Epoch: own, FromEpoch: 90}}}
		weir, err := client.New(client.Config{LogID: testLog, Epoch: own, Transports: []client.Transport{telling{newFake(), &info}}})
		if err == nil {
			_, err = weir.Identity(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		info, info.LogID = c.other, testLog
		if _, err := weir.Info(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := weir.Identity(t.Context()); errors.As(err, new(*client.EpochError)) != c.moves {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
