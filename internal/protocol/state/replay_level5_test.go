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

// replayedBy060 is what this test computes in the source of release 0.6.0.
const replayedBy060 = "114d326153458aec238de2dc9f74a22229a7c7b371e7747d0dfb348dcb31ac0b"

// Two releases apply the same entries during an upgrade, so no new rule may take effect before its level.
func TestCommandsAtLevel5ReplayAsInRelease060(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(200) {
		h := newConsumerHistory(t, seed, record.Level4) // so that some consumers name no tokens
		for step := range 200 {
			stored := h.nextWithTokensAndRetention()
			if step == 30 {
				stored = &wire.Command{RaiseLevel: uint32(record.Level5)}
			}
			applied := h.apply(t, stored)
			checkpoint, _ := proto.MarshalOptions{Deterministic: true}.Marshal(h.s.Snapshot().Checkpoint)
			digest.Write(fmt.Append(checkpoint, applied.Result.Message, api.ReasonOf(applied.Err)))
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != replayedBy060 {
		t.Errorf("the states and answers have the digest %s", got)
	}
}

func (h consumerHistory) nextWithTokensAndRetention() *wire.Command {
	cluster, stored := h.s.Cluster(), h.next()
	for _, u := range stored.GetShardUpdates().GetUpdates() {
		u.Token = cluster.Tokens[h.IntN(len(cluster.Tokens))].Mark()
	}
	if stored.Guard == nil {
		if stored.Trim != nil {
			stored.Trim.Index += h.Uint64N(2) * h.s.Index() // over entries with no records
		}
		return stored
	}
	var c api.Command
	switch token := h.IntN(3); h.IntN(10) {
	case 0, 1:
		c.AddToken = &api.AddToken{Name: []string{"books", "fraud", "other"}[token], Role: api.RoleRead, SHA256: key(byte(1 + token))}
	case 2:
		c.SetConsumer = &api.SetConsumer{Name: h.name(), Tokens: []string{"other"}}
	case 3:
		c.SetRetention = &api.RetentionChange{RememberIDSeconds: new(h.Int64N(4) - 1)}
	case 4:
		return &wire.Command{AgeIdsSeconds: 1}
	default:
		return stored
	}
	encoded, _ := Encode(&c)
	stored.Json = encoded.Json
	return stored
}
