package endpoint

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync/atomic"
)

// DirectHost returns a URL's host, or "" if the environment names a proxy that looks it up instead.
func DirectHost(text string) string {
	u, err := url.Parse(text)
	if err != nil {
		return ""
	}
	if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: u}); proxy != nil || err != nil {
		return ""
	}
	return u.Hostname()
}

// DialAt connects to the port of hostPort at another address.
func DialAt(ctx context.Context, address netip.Addr, hostPort string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", withHost(hostPort, address))
}

func withHost(hostPort string, address netip.Addr) string {
	_, port, _ := net.SplitHostPort(hostPort) // the dial fails without one
	return net.JoinHostPort(address.String(), port)
}

// At returns the endpoint at one of its name's so many addresses, with its own share of the connections.
func (e Endpoint) At(address netip.Addr, among int) Endpoint {
	e.Transport, e.statesEpoch = e.Transport.Clone(), new(atomic.Bool)
	dial := e.dial.checked
	e.Transport.DialContext = func(ctx context.Context, network, hostPort string) (net.Conn, error) {
		return dial(ctx, network, withHost(hostPort, address))
	}
	if most := e.Transport.MaxConnsPerHost; most > 0 {
		e.Transport.MaxConnsPerHost = max(most/among, 1)
	}
	if e.servesPlain != nil {
		e.servesPlain = new(atomic.Bool)
	}
	return e
}
