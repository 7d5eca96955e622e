package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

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
		h := newConsumerHistory(t, seed, record.Level4)
		for range 150 {
			stored := h.next()
			markForLevel5(stored)
			applied := h.apply(t, stored)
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
		if u.Token, u.ReadsArchive, u.CutShort = 7, true, true; u.Claim != nil {
			u.Claim.CreateFrom = 1
		}
	}
}
