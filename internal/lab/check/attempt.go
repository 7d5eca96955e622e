package check

import (
	"github.com/zeebo/xxh3"

	"github.com/weirlog/weir/api"
)

// Key names a write of this run: its sender's index and its sequence number there.
// A sender is a gateway, or one of several outboxes that share a gateway's name.
type Key struct{ Sender, Seq uint32 }

// Digest stands for all of a write's bytes.
func Digest(gateway string, id *api.ID, payload, signature []byte) uint64 {
	digest := xxh3.Hash(payload) // first, since a long input is slow with a seed
	digest = xxh3.HashSeed(id[:], digest)
	digest = xxh3.HashSeed(signature, digest)
	return xxh3.HashStringSeed(gateway, digest)
}

// digestOf leaves out a bundle's signature, since a retry may have been bundled otherwise.
func digestOf(r *api.Record) uint64 {
	if r.Bundle.Count > 0 {
		return Digest(r.Gateway, &r.ID, r.Payload, nil)
	}
	return Digest(r.Gateway, &r.ID, r.Payload, r.Signature)
}

// noDigest is that of a record whose bytes were not read.
const noDigest = 0

func differ(a, b uint64) bool { return a != b && a != noDigest && b != noDigest }

// Names connects keys with what is in the log.
type Names interface {
	// Key finds the write that a gateway and an ID would be, if the gateway is
	// one of this run's.
	Key(gateway string, id *api.ID) (key Key, ours bool)
	Name(sender uint32) string
}

// Purpose is why a gateway makes an attempt.
type Purpose uint8

// The purposes.
const (
	Honest   Purpose = iota // a write not yet acknowledged
	Forged                  // the same, with a wrong signature
	Resend                  // an acknowledged write, unchanged
	Conflict                // an acknowledged ID with another payload
)

// Attempt is one sending of a write.
type Attempt struct {
	Key
	Purpose Purpose
	// Retry is true if an earlier attempt with this purpose failed.
	Retry bool
	// Resent is true if a proxy said that it sent this attempt twice.
	Resent bool
	// Last is true if the write is dropped should this attempt fail.
	Last bool
	// Interleaved is true if its gateway's IDs need not rise with this sender's sequence numbers.
	Interleaved bool
	// Position is where the write was acknowledged, for Resend and Conflict.
	Position uint64
	Digest   uint64
}
