package server

import (
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
)

const bytesPerMegabit = 1e6 / 8

func micros(count int64) time.Duration { return time.Duration(count) * time.Microsecond }

// labClock is a time of day that a fault can make wrong.
type labClock struct{ offset atomic.Int64 }

func (c *labClock) set(f api.Faults) {
	const century = 100 * 365 * 24 * 3600 // well inside a Duration
	c.offset.Store(int64(min(max(f.ClockOffsetSeconds, -century), century) * float64(time.Second)))
}

func (c *labClock) now() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

func diskCondition(f api.Faults) labdisk.Condition {
	return labdisk.Condition{
		Sync: micros(f.SyncMicros), MiBPerSecond: f.MiBPerSecond, SyncsPerSecond: f.SyncsPerSecond,
		CapMiBPerSecond: f.CapMiBPerSecond, SyncBytes: f.SyncBytes, Full: f.DiskFull, StaysFull: f.StaysFull, FailSyncs: f.FailSyncs,
	}
}

func linkFaults(f api.Faults) transport.Faults {
	links := transport.Faults{
		Delay: micros(f.DelayMicros), PeerDelays: map[string]time.Duration{},
		Mute: f.Mute, MuteBulk: f.MuteBulk, BytesPerSecond: f.MbitPerSecond * bytesPerMegabit,
	}
	for peer, delay := range f.PeerDelayMicros {
		links.PeerDelays[peer] = micros(delay)
	}
	return links
}
