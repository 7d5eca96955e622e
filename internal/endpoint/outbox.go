package endpoint

import (
	"context"

	"github.com/weirlog/weir/api"
)

type outboxKey struct{}

// WithOutbox makes the requests under ctx carry a report, if one is given.
func WithOutbox(ctx context.Context, report api.OutboxReport) context.Context {
	return context.WithValue(ctx, outboxKey{}, report)
}

func outboxOf(ctx context.Context) api.OutboxReport {
	report, _ := ctx.Value(outboxKey{}).(api.OutboxReport)
	return report
}
