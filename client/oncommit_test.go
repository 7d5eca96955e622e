package client_test

import (
	"context"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestOnCommitDoesNotWaitForTheRestOfTheCall(t *testing.T) {
	_, gateway := connect(t, client.Config{}, script(api.Result{}, refusal(60_000, 0)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var heard []client.Entry
	both := entries(2)
	for _, e := range both {
		e.OnCommit = func(e *client.Entry) { heard = append(heard, *e); cancel() }
	}
	if err := gateway.Write(ctx, both...); err == nil || len(heard) != 1 || heard[0].Result.Position != 1 || heard[0].Epoch != 1 {
		t.Fatalf("the call ended with %v, having reported %+v", err, heard)
	}
}
