package client_test

import (
	"context"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// outrun is a validator whose log grows faster than it can search.
type outrun struct {
	*fake
	t *testing.T
}

func (v outrun) LookupOwn(_ context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if request.LaterFrom > 1000 {
		v.t.Fatal("the search has passed the log's end as of its start")
	}
	return api.Record{}, 1, &api.Error{Reason: api.NotFound, FirstPosition: request.LaterFrom + 100}
}

func (outrun) CheckIn(context.Context, api.CheckIn) (api.CheckInResult, uint64, error) {
	return api.CheckInResult{Last: 1000}, 1, nil
}

func TestASearchForALaterIDDoesNotChaseTheEndOfTheLog(t *testing.T) {
	c, err := client.New(client.Config{LogID: testLog, Transports: []client.Transport{outrun{newFake(), t}}})
	if err != nil {
		t.Fatal(err)
	}
	gateway, err := c.Gateway(client.Key{Gateway: "shop"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := gateway.FindLater(t.Context(), client.NewID(), 1); !client.HasReason(err, api.NotFound) {
		t.Errorf("it ended with %v", err)
	}
}
