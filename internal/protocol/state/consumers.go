package state

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Consumers is sorted by name, and nothing in it ever changes. It is apart from
// the Cluster, so that saving a cursor copies little.
type Consumers []*wire.Consumer

// Consumers may be called from any goroutine.
func (s *State) Consumers() Consumers {
	if current := s.consumers.Load(); current != nil {
		return *current
	}
	return nil
}

func (s *State) setConsumers(all Consumers) { s.consumers.Store(&all) }

func (all Consumers) search(name string) (at int, found bool) {
	return slices.BinarySearchFunc(all, name, func(c *wire.Consumer, name string) int { return strings.Compare(c.Name, name) })
}

// Named returns a consumer, or nil.
func (all Consumers) Named(name string) *wire.Consumer {
	if at, found := all.search(name); found {
		return all[at]
	}
	return nil
}

// Shard returns a shard, or nil.
func (all Consumers) Shard(consumer string, index uint32) *wire.Shard {
	if shards := all.Named(consumer).GetShards(); index < uint32(len(shards)) {
		return shards[index]
	}
	return nil
}

// Hold is the position that no trim may pass, and the consumer that needs the next.
func (all Consumers) Hold() (position uint64, by string) {
	position = math.MaxUint64
	for _, c := range all {
		for _, shard := range c.Shards {
			if c.HoldRetention && shard.Position < position {
				position, by = shard.Position, c.Name
			}
		}
	}
	return position, by
}

// with adds or replaces a consumer.
func (all Consumers) with(c *wire.Consumer) Consumers {
	at, found := all.search(c.Name)
	if all = slices.Clone(all); !found {
		return slices.Insert(all, at, c)
	}
	all[at] = c
	return all
}

// fit reports whether one more consumer keeps within a part of the limits.
func (all Consumers) fit(shards uint32, part int) bool {
	total := int(shards)
	for _, c := range all {
		total += len(c.Shards)
	}
	return len(all) < api.MaxConsumers/part && total <= api.MaxTotalShards/part
}

// stopped is for a new epoch. A restore takes the cursors back with the log, so they
// look valid although their workers may have applied records that are now undone.
func (all Consumers) stopped(level record.Level, keptThrough uint64) (next Consumers) {
	for _, c := range all {
		c = copyOfConsumer(c)
		for i, shard := range c.Shards {
			c.Shards[i] = &wire.Shard{Position: min(shard.Position, keptThrough), Stopped: true, Resharded: shard.Resharded}
			if level >= record.Level5 {
				c.Shards[i].Passed = shard.Passed - min(shard.Passed, shard.Position-c.Shards[i].Position)
			}
			if shard.First != 0 {
				c.Shards[i].First = min(shard.First-1, keptThrough) + 1
			}
			if shard.MovedTo != 0 { // its worker has yet to heed the move
				c.Shards[i].MovedTo, c.Shards[i].MovedPastUnread = min(shard.MovedTo-1, keptThrough)+1, shard.MovedPastUnread
			}
		}
		next = append(next, c)
	}
	return next
}

// copyOfConsumer shares the shards, but not their list.
func copyOfConsumer(c *wire.Consumer) *wire.Consumer {
	return &wire.Consumer{Name: c.Name, HoldRetention: c.HoldRetention, Shards: slices.Clone(c.Shards), Tokens: c.Tokens}
}

func newConsumer(cluster *wire.Cluster, name string, shards uint32, first uint64) *wire.Consumer {
	shard := shardAt(first)
	shard.Resharded = hadOtherShards(cluster, name, shards)
	if cluster.Level() < record.Level5 {
		shard.First = 0
	}
	return &wire.Consumer{Name: name, Shards: slices.Repeat([]*wire.Shard{shard}, int(shards))}
}

// consumerIn returns the consumer that a command is about, and the position from which it is to read.
func consumerIn(c *api.Command) (name string, from uint64, ok bool) {
	switch {
	case c.AddConsumer != nil:
		return c.AddConsumer.Name, c.AddConsumer.From, true
	case c.SetConsumer != nil:
		return c.SetConsumer.Name, 0, true
	case c.ResumeConsumer != nil:
		return c.ResumeConsumer.Name, c.ResumeConsumer.From, true
	case c.RemoveConsumer != nil:
		return c.RemoveConsumer.Name, 0, true
	}
	return "", 0, false
}

func validateConsumer(c *api.Command) error {
	switch name, _, _ := consumerIn(c); {
	case c.AddConsumer != nil && c.AddConsumer.Shards > api.MaxShards:
		return malformed("add_consumer.shards", "must be from 1 to %d", api.MaxShards)
	case c.ResumeConsumer != nil:
		return cmp.Or(validateName("resume_consumer.name", name), validateResume(c.ResumeConsumer))
	default:
		return cmp.Or(validateName(Kind(c)+".name", name), validateWorkerTokens(c))
	}
}

// CheckConsumer refuses a command that starts a consumer past the log's last position.
func CheckConsumer(c *api.Command, last uint64) error {
	if _, from, _ := consumerIn(c); from > last+1 {
		return api.Errorf(api.Rejected, "the log ends at position %d", last)
	}
	return nil
}

// CheckPlacing refuses to add or resume a consumer at a place that may not be served. The state must be current.
func (s *State) CheckPlacing(c *api.Command, readsArchive bool) error {
	_, from, _ := consumerIn(c)
	if oldest, unknown := OldestServed(s.Cluster(), readsArchive); from < oldest && (from != 0 || c.AddConsumer != nil) {
		return unknown
	}
	return nil
}

func isAboutConsumer(c *api.Command) bool {
	_, _, ok := consumerIn(c)
	return ok
}

func (s *State) changeConsumer(c *api.Command, readsArchive bool, quietThrough uint64) (api.CommandResult, error) {
	name, from, _ := consumerIn(c)
	all := s.Consumers()
	old := all.Named(name)
	switch {
	case from != 0 && from < OldestKept(s.Cluster()):
		return reject("the log starts at position %d", OldestKept(s.Cluster()))
	case c.AddConsumer != nil:
		return s.addConsumer(c.AddConsumer, readsArchive)
	case old == nil:
		return reject("no consumer is named %q", name)
	case c.RemoveConsumer != nil:
		s.setConsumers(slices.DeleteFunc(slices.Clone(all), func(c *wire.Consumer) bool { return c == old }))
		s.noteRemovedConsumer(old)
		return done("consumer %s is removed", name)
	case c.ResumeConsumer != nil:
		return s.resumeConsumer(old, c.ResumeConsumer, readsArchive, quietThrough)
	}
	next := copyOfConsumer(old)
	if set := c.SetConsumer; len(set.Tokens) > 0 {
		next = withOpenLeases(old, false)
		next.Tokens = set.Tokens
	} else {
		next.HoldRetention = set.HoldRetention
	}
	s.setConsumers(all.with(next))
	return describeConsumer(next)
}

func (s *State) addConsumer(r *api.AddConsumer, readsArchive bool) (api.CommandResult, error) {
	all, shards := s.Consumers(), cmp.Or(r.Shards, api.DefaultShards)
	c := all.Named(r.Name)
	switch oldest, unknown := OldestServed(s.Cluster(), readsArchive); {
	case c != nil && (len(c.Shards) != int(shards) || c.HoldRetention != r.HoldRetention || r.From != 0 || len(r.Tokens) > 0 && !slices.Equal(r.Tokens, c.Tokens)):
		return reject("a consumer with %d shards is already named %q; see `weir consumer set` and `weir consumer resume`", len(c.Shards), r.Name)
	case c == nil && !all.fit(shards, 1):
		return reject("a log can have %d consumers, with %d shards in all", api.MaxConsumers, api.MaxTotalShards)
	case c == nil && r.From == 0 && unknown != nil:
		return reject("%s", errOldestUnknown.Message)
	case c == nil:
		c = newConsumer(s.Cluster(), r.Name, shards, cmp.Or(r.From, oldest))
		if c.HoldRetention, c.Tokens = r.HoldRetention, r.Tokens; len(c.Tokens) == 0 && s.Level() >= record.Level5 {
			c.Tokens = []string{c.Name}
		}
		s.setConsumers(all.with(c))
	}
	return describeConsumer(c)
}

func (s *State) resumeConsumer(old *wire.Consumer, r *api.ResumeConsumer, readsArchive bool, quietThrough uint64) (result api.CommandResult, err error) {
	var next *wire.Consumer
	if s.Level() < record.Level5 {
		next, result.Message, err = resumedAtLevel4(s.Cluster(), old, r)
	} else {
		next, result.Message, err = resumed(s.Cluster(), old, r, readsArchive, quietThrough, s.index)
	}
	if err != nil {
		return api.CommandResult{}, err
	}
	s.setConsumers(s.Consumers().with(next))
	return result, nil
}

func describeConsumer(c *wire.Consumer) (api.CommandResult, error) {
	waits := "does not wait"
	if c.HoldRetention {
		waits = "waits"
	}
	workers := ""
	if len(c.Tokens) > 0 {
		workers = "; its workers need a token named " + strings.Join(c.Tokens, " or ")
	}
	return done("consumer %s has shards 0 to %d, and retention %s for it%s", c.Name, len(c.Shards)-1, waits, workers)
}
