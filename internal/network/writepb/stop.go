package writepb

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/hint"
)

// ErrStopping ends a write stream whose server is shutting down, once every request that it took has its answer.
var ErrStopping = &api.Error{
	Reason: api.NoLeader, Scope: api.ScopeValidator, RetryAfterMS: int64(hint.Moment), Message: "this validator is stopping; ask another",
}

// Stopped reports whether a write stream has ended with ErrStopping, which refuses the requests that have no answer.
func Stopped(end error) bool {
	return end != nil && api.ReasonOf(weirpb.APIError(end)) == ErrStopping.Reason
}
