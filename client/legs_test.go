package client_test

import (
	"context"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

// holdsFirstLeg has a record under the ID of a request's first write, and says so in a first part.
type holdsFirstLeg struct{ *fake }

func (holdsFirstLeg) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	results := []api.Result{{Outcome: api.Invalid, Reason: api.Conflict, Position: 7}, {Outcome: api.Refused, Reason: api.Unbundle}}
	_ = endpoint.TakePart(ctx, new(api.Part), results)
	return results[:len(writes)], 1, nil
}

func TestAConflictOfLegsIsNotTakenFromAPartThatStatesNoEpoch(t *testing.T) {
	_, gateway := connect(t, client.Config{Transports: []client.Transport{holdsFirstLeg{newFake()}}})
	e := &client.Entry{Payload: []byte("debit"), Legs: [][]byte{[]byte("credit")}}
	if err := gateway.Write(t.Context(), e); !client.HasReason(err, api.Conflict) || e.Result.Position != 7 || e.Epoch != 1 {
		t.Errorf("it ended with %v, at %d in epoch %d", err, e.Result.Position, e.Epoch)
	}
}
