package endpoint

import (
	"context"
	"net"
	"strings"

	"github.com/weirlog/weir/api"
)

// relayedKey has a path, since a write may ask other questions under its context.
type relayedKey struct{ path string }

// WatchRelays has a request for a path under ctx set relayed, if its answer may have come
// through a proxy that sends a request again without saying so.
func WatchRelays(ctx context.Context, path string, relayed *bool) context.Context {
	return context.WithValue(ctx, relayedKey{path}, relayed)
}

// NoteRelay takes the api.HeaderFrom of an answer, and this end of the connection on which it came.
func NoteRelay(ctx context.Context, path, from string, local net.Addr) {
	relayed, watched := ctx.Value(relayedKey{path}).(*bool)
	if watched && from != api.FromProxy && (local == nil || !strings.HasSuffix(local.String(), ":"+from)) {
		*relayed = true
	}
}
