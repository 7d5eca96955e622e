package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The routes of consumers. Each needs a read token.
const (
	PathConsumers = "/v1/consumers"       // GET ?name=, answered by ConsumerList
	PathClaim     = "/v1/consumers/claim" // POST Claim, answered by Lease
	PathSave      = "/v1/consumers/save"  // POST Save, answered by Lease
)

// Limits on consumers.
const (
	DefaultShards   = 8
	MaxShards       = 1024 // of one consumer
	MaxTotalShards  = 4096
	MaxConsumers    = 256
	MaxWorkerTokens = 32 // that one consumer names
)

// EncodingZstd, as the whole Accept-Encoding of a read or a tail, has the answer compressed.
const EncodingZstd = "zstd"

// LeaseTime is how long a worker keeps a shard after its last Claim or Save.
const LeaseTime = 5 * time.Second

// Reasons that only consumers get.
const (
	ShardHeld       Reason = "shard_held"       // by another worker; claim it again in a moment
	Fenced          Reason = "fenced"           // the lease has ended, and another worker may have the shard
	ConsumerStopped Reason = "consumer_stopped" // a new epoch may have undone what the worker has applied
)

// Shard is one of so many equal parts of the gateways, which are dealt to the shards
// in the order of their registration. The zero Shard is all of them.
type Shard struct{ Index, Of uint32 }

// String gives text such as "3/8", or "" for the zero Shard.
func (s Shard) String() string {
	if s == (Shard{}) {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Index, s.Of)
}

// parseShard is the inverse of String.
func parseShard(text string) (s Shard, ok bool) {
	before, after, _ := strings.Cut(text, "/")
	index, badIndex := strconv.ParseUint(before, 10, 32)
	of, badCount := strconv.ParseUint(after, 10, 32)
	if badIndex != nil || badCount != nil || index >= of || of > MaxShards {
		return s, text == ""
	}
	return Shard{uint32(index), uint32(of)}, true
}

// AddConsumer names a reader of the log, so that the cluster keeps its place.
type AddConsumer struct {
	Name   string `json:"name"`
	Shards uint32 `json:"shards,omitempty"` // default DefaultShards
	// HoldRetention keeps every record until the consumer has saved a cursor past it.
	HoldRetention bool `json:"hold_retention,omitempty"`
	// From is the first position that it reads. Zero means the oldest that is served, which may be in the archive.
	From uint64 `json:"from,omitempty"`
	// Tokens names those that may work it, besides those of admins. The default is the consumer's own name.
	Tokens []string `json:"tokens,omitempty"`
}

// SetConsumer changes a consumer.
type SetConsumer struct {
	Name          string `json:"name"`
	HoldRetention bool   `json:"hold_retention"`
	// Tokens, if there are any, replaces AddConsumer.Tokens. The hold then stays as it is.
	Tokens []string `json:"tokens,omitempty"`
}

// ResumeConsumer lets shards go on after a trim or a new epoch, or moves them.
type ResumeConsumer struct {
	Name string `json:"name"`
	// Shard, if set, picks one.
	Shard *uint32 `json:"shard,omitempty"`
	// Cursor is that of the highest record whose work the shard's worker still holds. It ends a stop if the log
	// has kept that record. The shard goes on after it, or after its saved cursor if that is lower, or if the shard has no record between.
	Cursor Cursor `json:"cursor,omitzero"`
	// Position and Epoch, as in a Kafka record's headers, can stand for Cursor.
	Position uint64 `json:"position,omitempty"`
	Epoch    uint64 `json:"epoch,omitempty"`
	// SkipTrimmed moves the shards that a trim has passed to the oldest record that is served, and no others.
	SkipTrimmed bool `json:"skip_trimmed,omitempty"`
	// From, unless zero, moves the shards back to that position. One that has not read so far stays where it is.
	From uint64 `json:"from,omitempty"`
	// SkipUnread has From move such shards forward too, but a stopped one only past trimmed records.
	SkipUnread bool `json:"skip_unread,omitempty"`
}

// Claim asks for a shard.
type Claim struct {
	Consumer string `json:"consumer"`
	Shard    uint32 `json:"shard"`
	// Worker names the process. A claim under the holder's own name fences it at once.
	Worker string `json:"worker"`
	// Cursor is the worker's own, if it stores one with its work. It replaces the saved one, and ends a stop.
	// One at position zero stands for the shard's start: where it was added, or last moved by a ResumeConsumer.
	Cursor Cursor `json:"cursor,omitzero"`
	// Epoch is for a worker with no Cursor: that of the last restore or forced recovery, or a later one. Zero means FirstEpoch.
	Epoch uint64 `json:"epoch,omitempty"`
	// CreateShards, inside a validator, makes the consumer with so many if it is new.
	CreateShards uint32 `json:"-"`
	// CreateFrom, unless zero, is the latest position at which such a consumer may start, even if that has been trimmed.
	CreateFrom uint64 `json:"-"`
	// Token, inside a validator, is the sender's bearer token. It is empty if the validator acts for itself.
	Token string `json:"-"`
}

// Lease is a worker's hold on a shard.
type Lease struct {
	Consumer string `json:"consumer"`
	Shard    uint32 `json:"shard"`
	Shards   uint32 `json:"shards"`
	// Epoch and Fence name the lease. Within an epoch, a later lease has a higher Fence.
	Epoch uint64 `json:"epoch"`
	Fence uint64 `json:"fence"`
	// Cursor is where the worker goes on.
	Cursor Cursor `json:"cursor"`
}

// Filter picks the shard's records.
func (l Lease) Filter() Filter { return Filter{Shard: Shard{l.Shard, l.Shards}} }

// Save returns the request that stores a cursor under the lease.
func (l Lease) Save(cursor Cursor) Save {
	return Save{Consumer: l.Consumer, Shard: l.Shard, Epoch: l.Epoch, Fence: l.Fence, Cursor: cursor}
}

// Save stores a shard's cursor, and renews or ends its lease.
type Save struct {
	Consumer string `json:"consumer"`
	Shard    uint32 `json:"shard"`
	Epoch    uint64 `json:"epoch"`
	Fence    uint64 `json:"fence"`
	Cursor   Cursor `json:"cursor"`
	Release  bool   `json:"release,omitempty"`
	// Passed, inside a validator, is ShardStatus.Passed.
	Passed uint64 `json:"-"`
	// Note, inside a validator, is ShardStatus.Note.
	Note string `json:"-"`
	// CutShort, inside a validator, says that the readers under a released lease may still run.
	CutShort bool `json:"-"`
	// Token is as in a Claim.
	Token string `json:"-"`
}

// ShardState is what a shard is doing.
type ShardState string

// The states of a shard.
const (
	ShardWorking ShardState = "working"
	ShardIdle    ShardState = "idle"    // no worker holds it
	ShardStopped ShardState = "stopped" // by a new epoch
	ShardTrimmed ShardState = "trimmed" // the log starts after its cursor
)

// ConsumerList is sorted by name.
type ConsumerList struct {
	Consumers []ConsumerStatus `json:"consumers"`
}

// ConsumerStatus sums up a consumer.
type ConsumerStatus struct {
	Name          string `json:"name"`
	Shards        uint32 `json:"shards"`
	HoldRetention bool   `json:"hold_retention"`
	// States counts its shards.
	States map[ShardState]int `json:"states"`
	// Lag and LagSeconds are the greatest of its shards'.
	Lag        uint64  `json:"lag"`
	LagSeconds float64 `json:"lag_seconds"`
	// Each is left out of a Status.
	Each []ShardStatus `json:"each,omitempty"`
}

// ShardStatus describes one shard of a consumer.
type ShardStatus struct {
	State  ShardState `json:"state"`
	Worker string     `json:"worker,omitempty"`
	Cursor Cursor     `json:"cursor"`
	// Lag is how many records the log has after the cursor, in all shards, and LagSeconds the age of the first.
	Lag        uint64  `json:"lag"`
	LagSeconds float64 `json:"lag_seconds"`
	// Passed, inside a validator, is how many positions up to the cursor are known to hold no payload of the shard.
	Passed uint64 `json:"-"`
	// Moved, inside a validator, is the number of the last move of the shard by an operator. A later move has a higher one.
	Moved uint64 `json:"-"`
	// Untouched, inside a validator, is set while a shard is where its Kafka group made it. Its client may have begun further back.
	Untouched bool `json:"-"`
	// Note, inside a validator, is the metadata of a Kafka group's last commit.
	Note string `json:"-"`
}
