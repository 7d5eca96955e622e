package endpoint

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/weirlog/weir/api"
)

type relayedKey struct{}

// WatchRelays has a request under ctx set relayed, if its answer may have come
// through a proxy that sends a request again without saying so.
func WatchRelays(ctx context.Context, relayed *bool) context.Context {
	return context.WithValue(ctx, relayedKey{}, relayed)
}

func noteRelay(ctx context.Context, response *http.Response, local net.Addr) {
	relayed, watched := ctx.Value(relayedKey{}).(*bool)
	from := response.Header.Get(api.HeaderFrom)
	if watched && from != api.FromProxy && !strings.HasSuffix(local.String(), ":"+from) {
		*relayed = true
	}
}
