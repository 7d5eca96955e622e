//go:build !linux

package grpctransport

import "net"

// limitResending leaves a dead line to the ping's timeout.
func limitResending(*net.TCPConn) error { return nil }
