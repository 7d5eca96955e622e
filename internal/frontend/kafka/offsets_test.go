package kafka

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

// Each log is restored from a random earlier one. Its records are numbers that no other record has.
func TestAnOffsetIsTakenOnlyByALogThatHoldsAllThatCameBeforeIt(t *testing.T) {
	type log struct {
		api.Info
		records []int
	}
	random, logs := rand.New(rand.NewPCG(1, 2)), []log{{api.Info{Epoch: api.FirstEpoch}, []int{-1, -2, -3, -4, -5}}}
	for i := range 60 {
		parent, epoch := logs[random.IntN(len(logs))], 1<<52+random.Uint64N(1<<52)
		if i >= 20 { // by a clock that is often wrong
			epoch = api.NextEpoch(1.8e15+random.Int64N(1e12), random.Uint64(), parent.Epoch)
		}
		kept := random.IntN(len(parent.records) + 1)
		recoveries := append(slices.Clip(parent.Recoveries), api.Recovery{Epoch: epoch, FromEpoch: parent.Epoch, KeptThrough: uint64(kept)})
		logs = append(logs, log{api.Info{Epoch: epoch, Recoveries: recoveries}, append(parent.records[:kept:kept], 3*i, 3*i+1, 3*i+2)})
	}
	for _, old := range logs {
		n := numberingOf(old.Info)
		for read := range uint64(len(old.records)) + 1 {
			if position, ok := n.readThrough(n.offset(read+1), read); n.offset(read+1) < n.after(read) || !ok || position != read {
				t.Fatalf("offset %d follows %d, and comes after position %d", n.offset(read+1), n.offset(read), position)
			}
			for _, now := range logs {
				last := uint64(len(now.records))
				position, ok := numberingOf(now.Info).readThrough(n.after(read), last)
				if holds := read <= last && slices.Equal(old.records[:read], now.records[:read]); ok != holds || ok && position != read {
					t.Fatalf("a reader of %v goes on after %d in %v: %v", old.records[:read], position, now.records, ok)
				}
			}
		}
	}
}

func TestEachNumberOfShardsHasOneTopic(t *testing.T) {
	for topic, want := range map[string]uint32{"weir": 8, "weir-1": 1, "weir-1024": 1024, "weir-8": 0, "weir-0": 0, "weir-01": 0, "weir-1025": 0, "3": 0, "": 0} {
		if got := shardsOf(topic); got != want {
			t.Errorf("%q has %d shards", topic, got)
		}
	}
}

func TestTheLatestOffsetIsAboveUndoneOnesAndEveryPartitionReachesIt(t *testing.T) {
	withPort(t, 20, func(p *port) {
		p.restored = true
		c := p.logIn()
		latest := c.listOffset(timeOfEnd)
		if latest < leastGap {
			t.Errorf("the latest offset is %d, which an undone record may have had", latest)
		}
		for partition := range int32(2) {
			if got := p.fetch(c, newFetch, partition, p.fetch(c, newFetch, partition, 1).next); got.next != latest {
				t.Errorf("partition %d ends at %d, and not %d", partition, got.next, latest)
			}
		}
	})
}

func TestAnEpochsFirstOffsetHoldsWhileAllBeforeItIsKept(t *testing.T) {
	first := api.Recovery{Epoch: 7, FromEpoch: api.FirstEpoch, KeptThrough: 10}
	marked := numberingOf(api.Info{Epoch: 7, Recoveries: []api.Recovery{first}}).offset(11)
	for kept, holds := range map[uint64]bool{9: false, 10: true, 11: true} {
		n := numberingOf(api.Info{Epoch: 8, Recoveries: []api.Recovery{first, {Epoch: 8, FromEpoch: 7, KeptThrough: kept}}})
		if position, ok := n.readThrough(marked, 20); ok != holds || ok && position != 10 {
			t.Errorf("with %d kept, it goes on after %d: %v", kept, position, ok)
		}
	}
}

func (c client) listOffset(time int64) int64 {
	r := &kmsg.ListOffsetsRequest{Version: 1}
	r.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: "weir-2", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: time}}}}
	return c.ask(r).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0].Offset
}

func TestTheEarliestOffsetIsRealUnlessTheClientMayMoveAStoredOneUpToIt(t *testing.T) {
	withPort(t, 30, func(p *port) {
		earliest := func() [3]int64 {
			likeSarama := p.logIn()
			likeSarama.listOffset(timeOfEnd)
			return [...]int64{p.logIn().listOffset(timeOfStart), likeSarama.listOffset(timeOfStart), p.logInBare().listOffset(timeOfStart)}
		}
		if got := earliest(); got != [...]int64{1, oldestOffset, 1} {
			t.Errorf("with no trim, the earliest offsets were %v", got)
		}
		p.trim(20)
		if got := earliest(); got != [...]int64{oldestOffset, oldestOffset, 21} {
			t.Errorf("after a trim, the earliest offsets were %v", got)
		}
	})
}

// sarama compares a stored offset with the latest, and programs in JavaScript turn offsets into doubles.
func TestALaterEpochsOffsetsLieAboveAllEarlierOnesAndAreExactAsDoubles(t *testing.T) {
	const records, second, decade = 1_000_000, 1e6, 3e14
	random, logs := rand.New(rand.NewPCG(1, 2)), []api.Info{{Epoch: api.FirstEpoch}}
	now, highest := int64(1.8e15), int64(0)
	for i := range 1000 {
		parent := logs[random.IntN(len(logs))]
		epoch := api.NextEpoch(now, 0, parent.Epoch)
		if now += second + random.Int64N(decade/200); i < 10 {
			epoch = 1<<52 + random.Uint64N(1<<52)
		}
		log := api.Info{Epoch: epoch, Recoveries: append(slices.Clip(parent.Recoveries), api.Recovery{Epoch: epoch, FromEpoch: parent.Epoch})}
		n := numberingOf(log)
		if api.EpochIsDated(epoch) && n.offset(1) <= highest || n.offset(records) >= 1<<53 {
			t.Fatalf("epoch %d has offset %d, and an earlier one had %d", epoch, n.offset(1), highest)
		}
		logs, highest = append(logs, log), max(highest, n.offset(records))
	}
}

func TestRandomEpochsKeepTheirOffsetsBelowADatedOne(t *testing.T) {
	const drawn = 1<<53 - 1
	var info api.Info
	for i := range uint64(40) {
		info.Recoveries = append(info.Recoveries, api.Recovery{Epoch: drawn - i, KeptThrough: i})
	}
	info.Recoveries = append(info.Recoveries, api.Recovery{Epoch: api.LeastDatedEpoch + 1, KeptThrough: 40})
	if n := numberingOf(info); n.offset(1) != 1<<46+1<<48 || n.offset(41) < n.offset(40)+leastGap {
		t.Errorf("the offsets of positions 1, 40 and 41 are %d, %d and %d", n.offset(1), n.offset(40), n.offset(41))
	}
}
