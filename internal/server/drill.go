package server

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
)

// drill is what clients see of a validator that rehearses a restore. It holds a copy of
// a log that lives on elsewhere, so it must not pass for that log or acknowledge a write.
type drill struct{ service.Service }

func asDrill(info api.Info) api.Info {
	if info.LogID != (api.LogID{}) {
		info.LogID = api.DrillID(info.LogID)
	}
	return info
}

func (d drill) Info() api.Info { return asDrill(d.Service.Info()) }

func (d drill) End() api.Cursor {
	end := d.Service.End()
	end.Log = d.Info().LogID
	return end
}

func (d drill) Status() api.Status {
	status := d.Service.Status()
	status.Info = asDrill(status.Info)
	return status
}

func (drill) SubmitRequest(r service.Request, settled []int32) []int32 {
	for i := range r.Results {
		r.Results[i] = api.Result{Outcome: api.Refused, Reason: api.WrongLog, RetryAfterMS: int64(hint.Vacancy), Message: "this is a restore drill, which takes no writes"}
	}
	r.Done()
	return settled
}

func (d drill) SubmitGroup(requests []service.Request) {
	for _, r := range requests {
		d.SubmitRequest(r, nil)
	}
}

var errDrill = api.Errorf(api.Rejected, "this is a restore drill, which gives no leases")

func (drill) Claim(context.Context, ...api.Claim) ([]api.Lease, error) { return nil, errDrill }
