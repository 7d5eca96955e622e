package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestNoCommandPassesARecordUnaskedOrUnnamed(t *testing.T) {
	skips := 0
	for seed := range uint64(150) {
		h := newConsumerHistory(t, seed, record.Level5)
		for range 150 {
			stored := h.next()
			c, _ := Decode(stored)
			if c == nil || c.ResumeConsumer == nil {
				h.apply(t, stored)
				continue
			}
			r := c.ResumeConsumer
			r.SkipUnread, stored.Guard.ReadsArchive = r.From != 0 && h.flip(), true
			encoded, _ := Encode(c)
			stored.Json = encoded.Json
			before := h.s.Consumers().Named(r.Name)
			answer := h.apply(t, stored).Result.Message
			for i, old := range before.GetShards() {
				now := h.s.Consumers().Shard(r.Name, uint32(i))
				if old.Stopped && !now.Stopped && (r.From == 0 && !namesRecord(r) || !strings.Contains(answer, "undo")) {
					t.Fatalf("seed %d: %+v ended a stop, and said %q", seed, r, answer)
				}
				if now.Position <= old.Position {
					continue
				}
				skips++
				asked := r.SkipUnread || r.SkipTrimmed && now.Position < OldestKept(h.s.Cluster())
				if !asked || !strings.Contains(answer, fmt.Sprintf("positions %d to %d", old.Position+1, now.Position)) {
					t.Fatalf("seed %d: %+v moved %v to %v, and said %q", seed, r, old, now, answer)
				}
			}
		}
	}
	if skips < 100 {
		t.Errorf("only %d shards were moved forward", skips)
	}
}

// consumerHistory draws the entries that bear on consumers.
type consumerHistory struct {
	*rand.Rand
	s *State
}

func newConsumerHistory(t *testing.T, seed uint64, level record.Level) consumerHistory {
	snapshot, err := Found(Founding{Level: level, TokenSHA256: key(0), Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	h := consumerHistory{Rand: rand.New(rand.NewPCG(seed, 0)), s: &State{}}
	h.s.Restore(snapshot)
	return h
}

func (h consumerHistory) apply(t *testing.T, stored *wire.Command) Applied {
	data, _ := proto.Marshal(stored)
	applied, err := h.s.Apply(&raftpb.Entry{Index: new(h.s.Index() + 1), Term: new(uint64(1)), Data: record.CommandData(data)})
	if err != nil {
		t.Fatal(err)
	}
	return applied
}

func (h consumerHistory) position() uint64 { return h.Uint64N(h.s.Index()/5 + 3) }
func (h consumerHistory) name() string     { return []string{"books", "fraud"}[h.IntN(2)] }
func (h consumerHistory) flip() bool       { return h.IntN(2) == 0 }

func (h consumerHistory) next() *wire.Command {
	cluster := h.s.Cluster()
	var c api.Command
	switch draw := h.IntN(24); draw {
	case 0:
		return &wire.Command{
			BeginEpoch: &wire.Recovery{Epoch: 1<<52 + h.Uint64()%(1<<52), KeptThrough: h.position(), InLog: true}, Rights: &wire.Rights{TokenSha256: key(0)},
		}
	case 1, 2:
		through := h.position()
		return &wire.Command{Trim: &wire.Mark{Index: through, Position: through}}
	case 3, 4:
		return &wire.Command{ArchiveReport: &wire.ArchiveReport{Version: cluster.Archive.GetVersion(), Epoch: cluster.Epoch, Progress: &wire.ArchiveProgress{
			Epoch: cluster.Epoch, Manifest: "m", Uploader: "a", Index: 1000, Position: 1000, After: h.Uint64N(4),
		}}}
	case 5:
		c.SetArchive = &api.SetArchive{Location: "file:///vault", NoEncryption: true, Replace: h.IntN(4) == 0}
	case 6, 7:
		c.AddConsumer = &api.AddConsumer{Name: h.name(), Shards: 1 + h.Uint32N(2), HoldRetention: h.IntN(4) == 0, From: h.Uint64N(2) * h.position()}
	case 8:
		c.SetConsumer = &api.SetConsumer{Name: h.name(), HoldRetention: h.IntN(4) == 0}
	case 9:
		c.RemoveConsumer = &api.Named{Name: h.name()}
	case 10, 11, 12, 13, 14, 15:
		c.ResumeConsumer = h.resume()
	default:
		return &wire.Command{ShardUpdates: &wire.ShardUpdates{Epoch: cluster.Epoch, Updates: []*wire.ShardUpdate{h.update(), h.update()}}}
	}
	stored, _ := Encode(&c)
	stored.Guard = &wire.Guard{By: cluster.Tokens[0].Name, TokenSha256: key(0), Ticket: &wire.Ticket{Epoch: cluster.Epoch, Term: 1, Serial: h.s.Index() + 1}}
	return stored
}

func (h consumerHistory) resume() *api.ResumeConsumer {
	r := &api.ResumeConsumer{Name: h.name(), SkipTrimmed: h.flip()}
	if h.flip() {
		r.Shard = new(h.Uint32N(2))
	}
	epoch := []uint64{api.FirstEpoch, api.FirstEpoch, h.s.Cluster().Epoch, 9}[h.IntN(4)]
	switch h.IntN(4) {
	case 0:
		r.SkipTrimmed, r.From = false, 1+h.position()
	case 1:
		r.Position, r.Epoch = 1+h.position(), epoch
	case 2:
		r.Cursor = api.Cursor{Log: api.LogID{byte(h.IntN(8) / 7)}, Epoch: epoch, Position: h.position()}
	}
	return r
}

func (h consumerHistory) update() *wire.ShardUpdate {
	u := &wire.ShardUpdate{Consumer: h.name(), Shard: h.Uint32N(2), Position: h.position(), Passed: h.Uint64N(2)}
	if h.flip() {
		u.Claim = &wire.ShardClaim{
			Worker: []string{"w", "kafka-a"}[h.IntN(2)], Nonce: h.Uint32(), OwnPosition: h.IntN(4) == 0, ReadsArchive: h.flip(), CreateShards: h.Uint32N(2) * 2,
		}
	} else {
		u.Fence, u.Release = h.s.Consumers().Shard(u.Consumer, u.Shard).GetFence(), h.flip()
	}
	return u
}
