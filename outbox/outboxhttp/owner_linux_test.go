package outboxhttp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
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
			listening := listener.Addr().(*net.TCPAddr).AddrPort()
			conn, err := net.Dial("tcp", listening.String())
			if err = errors.Join(err, checkOwnersAreKnown(listening.Addr())); err != nil {
				t.Fatal(err)
			}
			from := conn.LocalAddr().(*net.TCPAddr).AddrPort()
			if user, err := socketOwner(from, listening); err != nil || user != os.Geteuid() {
				t.Errorf("an open socket is user %d's: %v", user, err)
			}
			conn.Close()
			for name, ends := range map[string][2]netip.AddrPort{"closed": {from, listening}, "unknown": {from, from}, "listening": {listening, listening}} {
				if user, err := socketOwner(ends[0], ends[1]); !errors.Is(err, errNoOwner) {
					t.Errorf("a socket that is %s is user %d's: %v", name, user, err)
				}
			}
		})
	}
}

func TestASocketThatIsBoundToTheLoopbackDeviceHasAnOwner(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		failure := raw.Control(func(socket uintptr) { err = syscall.BindToDevice(int(socket), "lo") })
		return errors.Join(failure, err)
	}}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if user, err := socketOwner(conn.LocalAddr().(*net.TCPAddr).AddrPort(), listener.Addr().(*net.TCPAddr).AddrPort()); err != nil || user != os.Geteuid() {
		t.Errorf("it is user %d's: %v", user, err)
	}
}
