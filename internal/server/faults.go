package server

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
)

const bytesPerMegabit = 1e6 / 8

func micros(count int64) time.Duration { return time.Duration(count) * time.Microsecond }

func diskCondition(f api.Faults) labdisk.Condition {
	return labdisk.Condition{
		Sync: micros(f.SyncMicros), MiBPerSecond: f.MiBPerSecond, SyncsPerSecond: f.SyncsPerSecond,
		Full: f.DiskFull, FailSyncs: f.FailSyncs,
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
