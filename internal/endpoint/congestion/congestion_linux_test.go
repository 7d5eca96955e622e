package congestion

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyBBRIsReplaced(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for before, wanted := range map[string][]string{"bbr": {"cubic", "reno"}, "reno": {"reno"}} {
		t.Run(before, func(t *testing.T) {
			conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			raw, _ := conn.SyscallConn()
			_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, before) })
			if err != nil {
				t.Skipf("this system does not offer %s: %v", before, err)
			}
			AvoidPauses(conn)
			var after string
			_ = raw.Control(func(fd uintptr) { after, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
			if !slices.Contains(wanted, after) {
				t.Errorf("it became %q: %v", after, err)
			}
		})
	}
}
