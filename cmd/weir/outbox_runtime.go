package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// An outbox keeps little and makes much garbage. Left to its defaults, the collector either
// runs dozens of times a second or counts the store's cache twice. See journal/outbox.md.
const (
	// outboxHeap is how large the heap may grow before it is collected, unless too much of it is live.
	outboxHeap = 104 << 20
	// The heap may always grow by the first part of what is live, and never by more than the second.
	leastGCPercent, mostGCPercent = 40, 400
	// outboxCores is more than an outbox can use. Each further one only makes a collection's pause longer.
	outboxCores = 8
)

// tuneForOutbox leaves alone whatever the environment sets.
func tuneForOutbox() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > outboxCores {
		runtime.GOMAXPROCS(outboxCores)
	}
	if os.Getenv("GOGC") == "" {
		aimCollector(struct{}{})
	}
}

// aimCollector runs again after each collection. A memory limit would be simpler, but
// once thousands of callers held more than it, the collector would never rest.
func aimCollector(struct{}) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64()))
	runtime.AddCleanup(new(*byte), aimCollector, struct{}{})
}

func gcPercent(live uint64) int {
	return min(max(int(100*outboxHeap/max(live, 1))-100, leastGCPercent), mostGCPercent)
}
