//go:build !linux

package transport

import (
	"net"
	"time"
)

// limitSilence needs Linux's TCP_USER_TIMEOUT. Elsewhere a dead link ends by
// keep-alive probes, a full queue or Drop.
func limitSilence(*net.TCPConn, time.Duration) error { return nil }
