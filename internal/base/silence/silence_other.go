//go:build !linux

package silence

import (
	"net"
	"time"
)

// Limit needs Linux's TCP_USER_TIMEOUT. Elsewhere a dead link ends by
// keep-alive probes, or by the timeouts of its owner.
func Limit(*net.TCPConn, time.Duration) error { return nil }
