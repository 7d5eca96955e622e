package sequencer

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// forgetful is an index that may have forgotten any key under a limit.
type forgetful struct{ limit api.ID }

func (forgetful) AreNew(_ []record.Head, isNew []bool) { clear(isNew) }

func (f forgetful) FindSigned(r *record.Record, _ bool) (ids.Match, error) {
	if ids.UnderLimit(r.Key, string(f.limit[:])) {
		return ids.Match{Forgotten: 40, Limit: f.limit}, nil
	}
	return ids.Match{}, nil
}

func datedWrite(gateway uint32, millis uint64, payload string) record.Record {
	r := writeOf(gateway, millis<<16|7<<12, payload)
	r.ID[8] = 0x80
	return r
}

func TestTooOldIsGivenOnlyUnderALimitThatTheLogHolds(t *testing.T) {
	c, old := newScript(t), datedWrite(1, 500, "old")
	c.s.State.Cluster().Horizon = &wire.PastTrim{Position: 45}
	var commands [][]byte
	c.s.Index, c.s.Propose = forgetful{datedWrite(1, 1000, "").ID}, func(data []byte) (uint64, bool) {
		commands = append(commands, data)
		return 1, true
	}
	c.send("a", old)
	c.endLookups()
	// From here on the index knows the ID to be new, as another leader's might.
	c.s.Index = c
	c.send("b", old)
	c.expect("a")
	if len(commands) != 1 {
		t.Fatalf("%d entries were proposed, want the limit alone", len(commands))
	}

	_, err := c.s.State.Apply(&raftpb.Entry{Index: new(c.s.State.Index() + 1), Data: commands[0]})
	c.must(err)
	c.s.Propose = c.propose
	c.work()
	c.expect("a", "#0 too_old at 40")
	c.expect("b", "#0 too_old at 45")

	c.send("a", datedWrite(1, 1001, "later"), datedWrite(2, 500, "another gateway's"), writeOf(1, 1, "no UUIDv7"))
	c.commitAll()
	c.expectLog("later", "another gateway's", "no UUIDv7")
	c.expectDrained()
}

func TestAWriteIsRefusedIfItsLimitCannotBeProposed(t *testing.T) {
	c := newScript(t)
	c.s.Index, c.dropProposals = forgetful{datedWrite(1, 1000, "").ID}, true
	c.send("a", datedWrite(1, 500, "old"))
	c.work()
	c.expect("a", "#0 not_proposed")
	c.expectDrained()
}

func TestAnIDOfALostTimeIsTooOldAndRaisesNoLimit(t *testing.T) {
	c := newScript(t)
	c.s.State.Cluster().LostIds = &wire.LostIDs{Spans: []int64{500, 500, 2000, 3000}, Position: 45, Gateways: 1}
	c.send("a", datedWrite(1, 499, "before"), datedWrite(1, 500, "lost"), datedWrite(1, 501, "between"), datedWrite(1, 2500, "lost too"),
		datedWrite(2, 500, "a later gateway's"))
	c.work()
	c.commitAll()
	c.expectLog("before", "between", "a later gateway's")
	c.send("b", datedWrite(1, 3000, "lost"))
	c.work()
	c.expect("b", "#0 too_old at 45")
	c.expectDrained()
}
