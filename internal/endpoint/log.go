package endpoint

import (
	"context"
	"strconv"

	"github.com/weirlog/weir/api"
)

type (
	logKey   struct{}
	epochKey struct{}
)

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

// WithEpoch makes the requests under ctx name an epoch, unless that is zero.
func WithEpoch(ctx context.Context, epoch uint64) context.Context {
	if epoch == 0 {
		return ctx
	}
	return context.WithValue(ctx, epochKey{}, strconv.FormatUint(epoch, 10))
}

// EpochOf returns the value of api.HeaderEpoch for a request under ctx, or "".
func EpochOf(ctx context.Context) string {
	epoch, _ := ctx.Value(epochKey{}).(string)
	return epoch
}
