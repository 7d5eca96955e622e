package grpcapi

import (
	"testing"

	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestConnectionsHaveALimitOfTheirOwn(t *testing.T) {
	d := open(t, setup{})
	if !d.Budget.Links.Take(d.Budget.Links.Limit() - 1) {
		t.Fatal("the budget is not whole")
	}
	first := d.dial()
	_, err := weirpb.NewWeirClient(first).Info(t.Context(), &weirpb.InfoRequest{})
	check(t, err)
	getsIn := func() bool {
		_, err := d.client().Info(t.Context(), &weirpb.InfoRequest{})
		return err == nil
	}
	if getsIn() {
		t.Error("a connection past the limit was served")
	}
	first.Close()
	servicetest.Eventually(t, "another takes its place", getsIn)
}
