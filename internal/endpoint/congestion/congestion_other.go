//go:build !linux

package congestion

import "net"

// AvoidPauses is needed only on Linux.
func AvoidPauses(net.Conn) {}
