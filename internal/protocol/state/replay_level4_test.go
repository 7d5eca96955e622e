package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// replayedBy050 is what this test computes in the source of release 0.5.0, without markForLevel5.
const replayedBy050 = "d4a9ed56e33c6fee43f2fe87d6add58dcc8d91f6207c2a9706add3c336b5627a"

func TestConsumerCommandsAtLevel4ReplayAsInRelease050(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(300) {
		snapshot, err := Found(Founding{Level: record.Level4, TokenSHA256: key(0), Members: []*wire.Member{{Name: "a", Voter: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		h := consumerHistory{Rand: rand.New(rand.NewPCG(seed, 0)), s: &State{}}
		h.s.Restore(snapshot)
		for range 150 {
			stored := h.next()
			markForLevel5(stored)
			data, _ := proto.Marshal(stored)
			applied, err := h.s.Apply(&raftpb.Entry{Index: new(h.s.Index() + 1), Term: new(uint64(1)), Data: record.CommandData(data)})
			if err != nil {
				t.Fatal(err)
			}
			checkpoint, _ := proto.MarshalOptions{Deterministic: true}.Marshal(h.s.Snapshot().Checkpoint)
			digest.Write(fmt.Append(checkpoint, applied.Result.Message, api.ReasonOf(applied.Err)))
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != replayedBy050 {
		t.Errorf("the states and answers have the digest %s", got)
	}
}

// markForLevel5 sets the fields that this release may send at level 4, and that release 0.5.0 ignores.
func markForLevel5(stored *wire.Command) {
	if stored.Guard != nil {
		stored.Guard.ReadsArchive = true
	}
	for _, u := range stored.GetShardUpdates().GetUpdates() {
		u.Token, u.ReadsArchive = 7, true
	}
}

// consumerHistory draws the entries that bear on consumers.
type consumerHistory struct {
	*rand.Rand
	s *State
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
			BeginEpoch: &wire.Recovery{Epoch: NewEpoch(h.Uint64()), KeptThrough: h.position(), InLog: true}, Rights: &wire.Rights{TokenSha256: key(0)},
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
