package grpcapi

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
)

func namedLog(ctx context.Context) []byte {
	return []byte(strings.Join(metadata.ValueFromIncomingContext(ctx, strings.ToLower(api.HeaderLog)), ","))
}

// checkLog is repeated for each request of a stream, since a validator may get
// its log after the stream has opened.
func (c *call) checkLog(writes bool) *api.Error { return service.CheckLog(c.target, c.log, writes) }

func (c *call) checkWrites(r request) *api.Error {
	if cause := c.checkLog(true); cause != nil {
		return cause
	}
	return c.target.CheckEpoch(r.Epoch)
}

// epoch is zero for a caller that means another log, to whom it would look like a recovery.
func (c *call) epoch() uint64 {
	if c.checkLog(false) != nil {
		return 0
	}
	return c.target.Info().Epoch
}
