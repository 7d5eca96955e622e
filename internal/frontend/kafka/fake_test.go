package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/protocol/node"
)

// fake has every record in the first shard, and one consumer at most, whatever its name.
type fake struct {
	*servicetest.Fake
	ports map[string]node.KafkaPort
	// first is the log's own start. The archive, if there is one, has all before it.
	first        uint64
	archive      *servicetest.Fake
	downloadTime time.Duration
	listTime     time.Duration
	// keyElsewhere says that no broker can read the archive, though another validator can.
	keyElsewhere bool
	// restored begins an epoch at the log's end, in which no consumer can make itself.
	restored bool
	// datedEpoch, unless zero, is the present one, which a restore has begun.
	datedEpoch uint64
	// grownAt, unless zero, is the last position before the epoch of a growth.
	grownAt uint64
	// barred is why no token may work the consumer.
	barred       error
	notesWriters bool

	mu     sync.Mutex
	shards []api.ShardStatus
	// createdFrom is the CreateFrom of the claim that made the consumer.
	createdFrom uint64
	// released is the last save that ended a lease.
	released api.Save
	// lackedKey is whether the consumer has been listed as trimmed for want of the key.
	lackedKey bool
}

var errNoConsumer = api.Errorf(api.NotFound, "no consumer has that name")

func newFake() *fake {
	return &fake{Fake: servicetest.New(), ports: map[string]node.KafkaPort{"v1": {Address: "127.0.0.1:7404"}}, first: 1}
}

func (f *fake) trim(through uint64) {
	f.first = through + 1
	f.Trim(through)
}

func (f *fake) archiveAll() {
	f.archive = servicetest.New()
	f.archive.Replace(f.Records())
}

func (f *fake) Info() api.Info {
	info := f.Fake.Info()
	if info.Epoch = cmp.Or(f.datedEpoch, info.Epoch); f.restored || f.datedEpoch != 0 {
		info.Recoveries = []api.Recovery{{Epoch: info.Epoch, FromEpoch: api.FirstEpoch, KeptThrough: f.End().Position}}
	} else if f.grownAt != 0 {
		info.Recoveries = []api.Recovery{{Epoch: info.Epoch, FromEpoch: api.FirstEpoch, KeptThrough: f.grownAt, Cut: true, InLog: true, Lossless: true}}
	}
	return info
}

func (f *fake) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	if filter.Shard.Index != 0 {
		visit = func(*api.Record) {}
	}
	return f.Fake.Scan(from, limit, filter, visit)
}

func (f *fake) ListConsumers(_ context.Context, name string) ([]api.ConsumerStatus, error) {
	time.Sleep(f.listTime)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.Failure.Load(); err != nil {
		return nil, err
	} else if f.shards == nil && name != "" {
		return nil, errNoConsumer
	}
	return []api.ConsumerStatus{{Name: "fraud", Shards: uint32(len(f.shards)), Each: slices.Clone(f.shards)}}, nil
}

func (f *fake) NoteKafkaReadFailed(context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ports["v1"] = node.KafkaPort{Address: f.ports["v1"].Address, Failing: true}
}

// PassTrimmed knows nothing of trimmed records unless notesWriters is set.
func (f *fake) PassTrimmed(shard api.Shard, position uint64) (uint64, error) {
	if f.notesWriters && shard.Index != 0 {
		return max(position, f.first-1), nil
	}
	return position, nil
}

func (f *fake) MayWork(_, _ string) error { return f.barred }

func (f *fake) WouldStart(string, uint32) (uint64, error) {
	if f.restored {
		return 0, errNoConsumer
	}
	return f.OldestServed()
}

func (f *fake) Claim(_ context.Context, wanted ...api.Claim) (given []api.Lease, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.shards == nil && f.restored {
		return nil, errNoConsumer
	} else if oldest, _ := f.OldestServed(); f.shards == nil {
		f.shards, f.createdFrom = slices.Repeat([]api.ShardStatus{{Cursor: f.End().At(oldest - 1)}}, len(wanted)), wanted[0].CreateFrom
	}
	for _, c := range wanted {
		given = append(given, api.Lease{Shard: c.Shard, Epoch: servicetest.Epoch, Cursor: f.shards[c.Shard].Cursor})
	}
	return given, nil
}

func (f *fake) Save(_ context.Context, saves ...api.Save) ([]api.Lease, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range saves {
		if s.Release {
			f.released = s
		}
		shard := &f.shards[s.Shard]
		shard.Cursor, shard.Passed, shard.Note = s.Cursor, s.Passed, s.Note
	}
	return nil, nil
}

func (f *fake) CheckBrokersRead(context.Context, string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lackedKey = f.keyElsewhere
	return nil
}

func (f *fake) FetchArchived(_ context.Context, _ uint64, _ api.Filter, trimmed error) (feed.Scanner, error) {
	if f.keyElsewhere {
		return nil, api.Errorf(api.Repairing, "ask a validator that has the key")
	} else if f.archive == nil {
		return nil, trimmed
	} else if err := f.archive.Failure.Load(); err != nil {
		return nil, err
	}
	time.Sleep(f.downloadTime)
	return &fake{Fake: f.archive}, nil
}

func (f *fake) OldestServed() (uint64, error) {
	if f.archive != nil {
		return 1, nil
	}
	return f.first, nil
}

func (f *fake) First() uint64                  { return f.first }
func (*fake) PassOthers([]uint64, []bool) bool { return false }
func (f *fake) KafkaPorts(context.Context) (map[string]node.KafkaPort, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.ports), nil
}
