package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Left to its defaults, the collector lets the heap grow to twice what is live. That is too
// often for an outbox, an edge or a reader, which keep little and make much garbage. See journal/outbox.md.
const (
	// These are how large the heap may grow before it is collected, unless too much of it is live.
	outboxHeap, edgeHeap, readerHeap = 104 << 20, 144 << 20, 64 << 20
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
	aimCollector(outboxHeap)
}

// aimCollector runs again after each collection. A memory limit would be simpler, but
// once thousands of callers held more than it, the collector would never rest.
func aimCollector(heap uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(min(max(int(100*heap/max(live[0].Value.Uint64(), 1))-100, leastGCPercent), mostGCPercent))
	runtime.AddCleanup(new(*byte), aimCollector, heap)
}
