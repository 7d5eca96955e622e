//go:build !linux

package endpoint

import (
	"net"
	"time"
)

// LimitResending needs Linux's TCP_USER_TIMEOUT. Elsewhere a dead line is left to probes and pings.
func LimitResending(*net.TCPConn, time.Duration) error { return nil }
