package outboxhttp

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/weirlog/weir/api"
)

var errNoOwner = errors.New("no process of this machine holds the caller's socket")

// checkUser refuses a caller on loopback unless it runs as this process's user, or as root.
func (c caller) checkUser() error {
	if c.trusted.Load() {
		return nil
	}
	user, err := socketOwner(c.RemoteAddr().(*net.TCPAddr).AddrPort(), c.LocalAddr().(*net.TCPAddr).AddrPort())
	switch {
	case errors.Is(err, errNoOwner):
		return api.Errorf(api.Unauthorized, "%v, so its user is unknown; start the outbox with --token-file to serve any caller that has the token", err)
	case err != nil:
		return api.Errorf(api.OverCapacity, "the outbox cannot tell which user is calling: %v", err)
	case user != 0 && user != os.Geteuid():
		return api.Errorf(api.Unauthorized, "this token is for the outbox's own user, and user %d is calling; start the outbox with --token-file to share one", user)
	}
	c.trusted.Store(true)
	return nil
}

// checkOwnersAreKnown asks about a listener of this process.
func checkOwnersAreKnown(listener netip.AddrPort) error {
	nobody := netip.IPv6Unspecified()
	if listener.Addr().Unmap().Is4() {
		nobody = netip.IPv4Unspecified()
	}
	user, err := socketOwner(listener, netip.AddrPortFrom(nobody, 0))
	if err == nil && user != os.Geteuid() {
		return errors.New("it names another user for the outbox's own socket")
	}
	return err
}
