//go:build !linux

package limits

import "net"

func hasSpoken(net.Conn) bool { return true }
