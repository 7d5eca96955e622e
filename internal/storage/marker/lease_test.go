package marker

import (
	"testing"
	"time"
)

func TestALeaseHoldsOnlyWhileTheClockShowsThatItDoes(t *testing.T) {
	var m Marker
	renewed := Uptime()
	m.Renew(renewed)
	for uptime, lapsed := range map[time.Duration]bool{Uptime(): false, renewed + Lease - 1: false, renewed + Lease: true, renewed - 1: true, 0: true} {
		if m.Lapsed(uptime) != lapsed {
			t.Errorf("renewed at %v, and at %v lapsed is %v", renewed, uptime, !lapsed)
		}
	}
	if m.Renew(0); !m.Lapsed(0) {
		t.Error("it holds with no clock")
	}
}

func TestAMarkerWithNoLeaseHoldsOnlyOnItsMount(t *testing.T) {
	const own, uptime = 9, time.Hour
	for mount, lapsed := range map[uint64]bool{own: false, own + 1: true, 0: true} {
		var m Marker
		m.Renew(time.Second) // and then the release before ran again
		m.mount.Store(own)
		if m.CheckMount(mount); m.Lapsed(uptime) != lapsed {
			t.Errorf("on mount %d lapsed is %v", mount, !lapsed)
		}
		m.Renew(uptime)
		if m.CheckMount(mount); m.Lapsed(uptime) || !m.Lapsed(uptime+Lease) {
			t.Errorf("mount %d overrules a later lease", mount)
		}
	}
}
