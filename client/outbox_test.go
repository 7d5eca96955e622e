package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestAGatewayReportsTheEntriesThatHaveYetToLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := script(refusal(2000, 1), api.Result{Outcome: api.Committed, Position: 1, Pace: 1})
		_, gateway := connect(t, client.Config{}, validator)
		// The refused entry is no longer in any call, and so is not counted.
		if gateway.TryWrite(t.Context(), entries(1)...) == nil {
			t.Fatal("the write was not refused")
		}
		if err := gateway.Write(t.Context(), entries(3)...); err != nil {
			t.Fatal(err)
		}
		var reports []api.OutboxReport
		for _, a := range validator.attempts {
			reports = append(reports, a.Outbox)
		}
		want := []uint32{0, 2, 1, 0}
		if !slices.EqualFunc(reports, want, func(r api.OutboxReport, waiting uint32) bool { return r.Given && r.Waiting == waiting }) {
			t.Fatalf("the reports are %+v, want %v waiting", reports, want)
		}
		if oldest := time.Duration(reports[1].OldestMS) * time.Millisecond; oldest < 2*time.Second {
			t.Errorf("after a pause of 2 s, the oldest is %v old", oldest)
		}
	})
}
