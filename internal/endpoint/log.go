package endpoint

import (
	"context"

	"github.com/weirlog/weir/api"
)

type logKey struct{}

// WithLog makes the requests under ctx name a log, unless that is zero.
func WithLog(ctx context.Context, log api.LogID) context.Context {
	if log == (api.LogID{}) {
		return ctx
	}
	return context.WithValue(ctx, logKey{}, log.String())
}

// LogOf returns the value of api.HeaderLog for a request under ctx, or "".
func LogOf(ctx context.Context) string {
	log, _ := ctx.Value(logKey{}).(string)
	return log
}
