package marker

import (
	"time"

	"golang.org/x/sys/unix"
)

// Lease is how long a sole voter's marker outlasts its process. No peer could say that the folder has since run on another
// host, and nothing on this one need show it. So a vouch there waits until any marker that was left behind has lapsed.
const Lease = 30 * time.Second

// Uptime is the time since the host booted, or zero if that is unknown.
func Uptime() time.Duration {
	var now unix.Timespec
	if unix.ClockGettime(uptimeClock, &now) != nil {
		return 0
	}
	return time.Duration(now.Nano())
}

// Renew lets the marker prove its folder only for a Lease after an uptime.
func (m *Marker) Renew(uptime time.Duration) {
	m.lapsesAt.Store(uint64(uptime + Lease))
	update(&m.mount, 0)
}

// CheckMount comes before Lapsed. A marker that is tied to a mount has no lease, and lapses if the folder is on another.
func (m *Marker) CheckMount(mount uint64) {
	switch m.mount.Load() {
	case 0:
	case mount:
		m.EndLease() // which may be from before a rollback
	default:
		m.lapsesAt.Store(1)
	}
}

// EndLease lets it do so until the host reboots.
func (m *Marker) EndLease() { update(&m.lapsesAt, 0) }

// Leased reports whether it will lapse, or has.
func (m *Marker) Leased() bool { return m.lapsesAt.Load() != 0 }

// Lapsed is also true if the clock is unknown or has gone back, as it may in another container.
func (m *Marker) Lapsed(uptime time.Duration) bool {
	left := time.Duration(m.lapsesAt.Load()) - uptime
	return m.Leased() && (uptime == 0 || left <= 0 || left > Lease)
}
