package congestion

import (
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// AvoidPauses gives a TCP connection Cubic in place of BBR, except while its line is lossy.
// It leaves any other algorithm alone, and one that the system will not change.
func AvoidPauses(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	w := &watch{raw: raw}
	_ = raw.Control(w.begin)
}

type watch struct {
	raw syscall.RawConn
	bbr string // the system's name for its version
	line
}

func (w *watch) begin(fd uintptr) {
	if w.bbr, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(w.bbr, "bbr") && w.choose(fd) {
		w.lookLater()
	}
}

// lookLater ends the watch if the connection has closed by then.
func (w *watch) lookLater() { time.AfterFunc(lookEvery, func() { _ = w.raw.Control(w.countLosses) }) }

func (w *watch) countLosses(fd uintptr) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err == nil && w.look(sampleOf(info)) {
		w.choose(fd)
	}
	w.lookLater()
}

func sampleOf(info *unix.TCPInfo) sample {
	trips := float64(lookEvery.Microseconds()) / float64(max(info.Min_rtt, 1))
	return sample{
		lostPackets: info.Total_retrans - info.Dsack_dups, // one that arrived twice was only late
		sentBytes:   info.Bytes_acked, room: trips * float64(info.Snd_cwnd) * float64(info.Snd_mss),
	}
}

func (w *watch) choose(fd uintptr) (ok bool) {
	use := func(name string) bool {
		return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
	}
	if w.lossy {
		return use(w.bbr)
	}
	return use("cubic") || use("reno") // which needs no privilege
}
