//go:build !linux

package limits

import "net"

func bytesReceived(net.Conn) (count uint64, known bool) { return 0, false }
