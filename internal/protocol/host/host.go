// Package host is all that the protocol logic asks of the world around it.
// A server provides it with sockets and goroutines, a simulation with a queue
// of events.
package host

import "github.com/weirlog/weir/internal/network/wire"

// Worker is a place to do work that would hold up the loop.
type Worker uint8

// The workers. The first four run their jobs one at a time, in order.
const (
	LogWriter Worker = iota
	// LogAhead does what the log's next sync would otherwise wait for.
	LogAhead
	Upkeep
	// Applier does what committed entries need for each record.
	Applier
	Readers
	// Lookups find IDs. Writes wait for them, so no catch-up read may be in their way.
	Lookups
	// Gauge measures the free space, which needs no turn at the disk.
	Gauge
	// Packers pack batches, which takes a core and no disk.
	Packers
	// Openers read Forwards at the leader, which must not wait behind any packing.
	Openers

	// Workers is how many there are.
	Workers
)

// LookupWorkers is how many jobs of Lookups a host runs at once.
const LookupWorkers = 8

// Host is called from the validator's loop only, and never calls back before
// it returns.
type Host interface {
	// Send queues a message, which must not change afterwards. It is lost if
	// there is no link.
	Send(peer string, lane wire.Lane, m *wire.Message)
	// Drop closes a link, so that a new one is made.
	Drop(peer string)
	// SetPeers says whom to keep links to, by name and address.
	SetPeers(addresses map[string]string)
	// Go runs work off the loop, and then done on it, unless that is nil.
	// Callers keep few jobs outstanding. The ingress calls it too, with no done.
	Go(worker Worker, work, done func())
}
