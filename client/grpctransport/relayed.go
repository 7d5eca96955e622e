package grpctransport

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// route is the way that a call has taken. A proxy may send a call again, or have
// gRPC itself do so by calling it refused, and only the last answer is seen.
type route struct {
	header metadata.MD
	ends   peer.Peer
}

// note is for a call that a validator has answered, and takes the path of its match in HTTP.
func (r *route) note(ctx context.Context, path string) {
	endpoint.NoteRelay(ctx, path, strings.Join(r.header.Get(api.HeaderFrom), ","), r.ends.LocalAddr)
}
