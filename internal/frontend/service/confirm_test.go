package service_test

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestInfoIsConfirmedOnlyAfterABarrier(t *testing.T) {
	svc := servicetest.New()
	if info, err := service.Info(t.Context(), svc, true); err != nil || !info.Confirmed {
		t.Errorf("a current validator gave %+v and %v", info, err)
	}
	svc.Failure.Store(api.Errorf(api.NoLeader, "cut off"))
	if info, err := service.Info(t.Context(), svc, true); api.ReasonOf(err) != api.NoLeader {
		t.Errorf("one that is cut off gave %+v and %v", info, err)
	}
	if info, err := service.Info(t.Context(), svc, false); err != nil || info.Confirmed {
		t.Errorf("its own view is %+v, with %v", info, err)
	}
}
