package endpoint

import (
	"context"
	"net"
	"strings"

	"github.com/weirlog/weir/api"
)

type relayedKey struct{}

// WatchRelays has a request under ctx set relayed, if its answer may have come
// through a proxy that sends a request again without saying so.
func WatchRelays(ctx context.Context, relayed *bool) context.Context {
	return context.WithValue(ctx, relayedKey{}, relayed)
}

// NoteRelay takes the api.HeaderFrom of an answer, and this end of the connection on which it came.
func NoteRelay(ctx context.Context, from string, local net.Addr) {
	relayed, watched := ctx.Value(relayedKey{}).(*bool)
	if watched && from != api.FromProxy && (local == nil || !strings.HasSuffix(local.String(), ":"+from)) {
		*relayed = true
	}
}
