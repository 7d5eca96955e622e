package outboxhttp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
)

func TestOnlyASocketThatIsOpenHasAnOwner(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				t.Skip(err) // not every system has IPv6
			}
			defer listener.Close()
			door := listener.Addr().(*net.TCPAddr).AddrPort()
			conn, err := net.Dial("tcp", door.String())
			if err = errors.Join(err, checkOwnersAreKnown(door)); err != nil {
				t.Fatal(err)
			}
			from := conn.LocalAddr().(*net.TCPAddr).AddrPort()
			if user, err := socketOwner(from, door); err != nil || user != os.Geteuid() {
				t.Errorf("an open socket is user %d's: %v", user, err)
			}
			conn.Close()
			for name, ends := range map[string][2]netip.AddrPort{"closed": {from, door}, "unknown": {from, from}, "listening": {door, door}} {
				if user, err := socketOwner(ends[0], ends[1]); !errors.Is(err, errNoOwner) {
					t.Errorf("a socket that is %s is user %d's: %v", name, user, err)
				}
			}
		})
	}
}
