package outboxhttp

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// These are the structures of sock_diag(7), with no padding.
type (
	socketID struct {
		Port, PeerPort       [2]byte
		Address, PeerAddress [16]byte
		Interface            uint32
		Cookie               uint64
	}
	socketQuery struct {
		Header                       unix.NlMsghdr
		Family, Protocol, Extensions uint8
		_                            uint8
		States                       uint32
		ID                           socketID
	}
	socketReport struct {
		Family, State, Timer, Retransmits           uint8
		ID                                          socketID
		Expires, ReadQueue, WriteQueue, User, Inode uint32
	}
)

// loopback is the index of that device in any namespace. A query that names it also finds a socket that is bound to none.
const loopback = 1

// socketOwner returns the user who made the TCP socket that is at one address, and is connected to another.
func socketOwner(at, peer netip.AddrPort) (int, error) {
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Interface: loopback, Cookie: math.MaxUint64}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if at.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.Port[:], at.Port())
	binary.BigEndian.PutUint16(query.ID.PeerPort[:], peer.Port())
	copy(query.ID.Address[:], at.Addr().Unmap().AsSlice())
	copy(query.ID.PeerAddress[:], peer.Addr().Unmap().AsSlice())
	report, err := askKernel(&query)
	// A socket that has been closed may pass for root's, and a listener is found in place of one that is gone.
	if errors.Is(err, unix.ENOENT) || err == nil && (report.Inode == 0 || report.ID.PeerPort != query.ID.PeerPort) {
		return 0, errNoOwner
	}
	return int(report.User), err
}

func askKernel(query *socketQuery) (report socketReport, err error) {
	link, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return report, err
	}
	defer unix.Close(link)
	message, err := binary.Append(nil, binary.NativeEndian, query)
	if err == nil {
		err = unix.Sendto(link, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
	}
	if err != nil {
		return report, err
	}
	answer := make([]byte, 1024)
	n, _, err := unix.Recvfrom(link, answer, unix.MSG_DONTWAIT) // the kernel answers as it takes the query
	switch {
	case err != nil:
		return report, err
	case n < unix.SizeofNlMsghdr+4:
		return report, io.ErrUnexpectedEOF
	case binary.NativeEndian.Uint16(answer[4:]) == unix.NLMSG_ERROR:
		return report, unix.Errno(-int32(binary.NativeEndian.Uint32(answer[unix.SizeofNlMsghdr:])))
	}
	_, err = binary.Decode(answer[unix.SizeofNlMsghdr:n], binary.NativeEndian, &report)
	return report, err
}
