package edge

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	mostConnections = 250_000
	// connectionBytes is the most that a connection at rest takes: a goroutine, and the buffers of HTTP and TLS.
	connectionBytes = 64 << 10
)

// DefaultConnections is as many as fit in half of the memory, at their largest. Anybody can make them that large.
// The other half is for the requests under way, and for garbage.
func DefaultConnections() int {
	memory := uint64(debug.SetMemoryLimit(-1)) // which only reads GOMEMLIMIT
	for _, source := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := source(); err == nil && limit > 0 {
			memory = min(memory, limit)
		}
	}
	return int(min(max(memory/2/connectionBytes, 1), mostConnections))
}
