package wan

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The layout of sock_diag(7)'s messages, from linux/inet_diag.h.
const (
	requestBytes, requestExtensions, requestStates, requestRemotePort = 56, 2, 4, 10
	answerBytes, answerLocalPort, answerInode                         = 72, 4, 68
	tcpInfoAttribute                                                  = 2
	established                                                       = 1
)

// socketsTo lists the IPv4 sockets that are connected to a port.
func socketsTo(port int) (sockets []socket, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("read the kernel's table of sockets: %w", err)
		}
	}()
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if err := unix.Sendto(fd, request(port), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return nil, err
	}
	for buffer := make([]byte, 64<<10); ; {
		n, _, err := unix.Recvfrom(fd, buffer, 0)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			if m.Header.Type == unix.SOCK_DIAG_BY_FAMILY {
				sockets = append(sockets, parseSocket(m.Data))
			} else if code := int32(binary.NativeEndian.Uint32(m.Data)); code < 0 {
				return nil, unix.Errno(-code)
			} else {
				return sockets, nil
			}
		}
	}
}

func request(port int) []byte {
	body := make([]byte, requestBytes)
	body[0], body[1], body[requestExtensions] = unix.AF_INET, unix.IPPROTO_TCP, 1<<(tcpInfoAttribute-1)
	binary.NativeEndian.PutUint32(body[requestStates:], 1<<established)
	binary.BigEndian.PutUint16(body[requestRemotePort:], uint16(port))
	header := unix.NlMsghdr{Len: unix.NLMSG_HDRLEN + requestBytes, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	message, _ := binary.Append(nil, binary.NativeEndian, header) // it has a fixed size
	return append(message, body...)
}

func parseSocket(message []byte) socket {
	native := binary.NativeEndian
	s := socket{inode: native.Uint32(message[answerInode:]), localPort: int(binary.BigEndian.Uint16(message[answerLocalPort:]))}
	for rest := message[answerBytes:]; len(rest) >= unix.SizeofRtAttr; {
		const acked, received = unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked), unsafe.Offsetof(unix.TCPInfo{}.Bytes_received)
		length := int(native.Uint16(rest))
		if value := rest[unix.SizeofRtAttr:length]; native.Uint16(rest[2:]) == tcpInfoAttribute && len(value) >= int(received)+8 {
			s.bytes = int64(native.Uint64(value[acked:]) + native.Uint64(value[received:]))
		}
		rest = rest[min((length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1), len(rest)):]
	}
	return s
}

// socketsOf lists the inodes of a process's sockets. One that has ended has none.
func socketsOf(pid int) (inodes []uint32) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is valid
	for _, path := range paths {
		var inode uint32
		target, _ := os.Readlink(path) // it may have closed since
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}
