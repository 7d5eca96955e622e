package kafka

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/protocol/node"
)

const busy, quiet = 0, 1 // the partitions of weir-2

func batchesIn(t *testing.T, encoded []byte) (batches []kmsg.RecordBatch) {
	for len(encoded) > 0 {
		var batch kmsg.RecordBatch
		if err := batch.ReadFrom(encoded); err != nil {
			t.Fatal(err)
		}
		batches, encoded = append(batches, batch), encoded[lengthFrom+batch.Length:]
	}
	return batches
}

// fetched is what a client makes of one answer.
type fetched struct {
	records, markers int32
	next             int64
	failure          code
}

func (p *port) fetch(c client, version int16, partition int32, offset int64) fetched {
	r := fetchOf("weir-2", 1)
	r.Version, r.Topics[0].Partitions[0] = version, kmsg.FetchRequestTopicPartition{Partition: partition, FetchOffset: offset, PartitionMaxBytes: 64 << 10}
	answer := c.ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[0]
	synctest.Wait()
	got := fetched{next: offset, failure: answer.ErrorCode}
	for _, batch := range batchesIn(p.t, answer.RecordBatches) {
		if got.next = batch.FirstOffset + int64(batch.LastOffsetDelta) + 1; batch.Attributes == 0 {
			got.records += batch.NumRecords
		} else {
			got.markers++
		}
	}
	return got
}

const oldFetch, newFetch = 10, 11

func TestAFetchThatFailsKeepsNoReader(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.trim(5)
		c := p.logIn()
		for range 2 * smallLimits.Readers {
			if got := p.fetch(c, newFetch, busy, 2); got.failure != offsetLost || p.Readers.Used() != 0 {
				p.t.Fatalf("got %+v, and %d readers remain", got, p.Readers.Used())
			}
		}
	})
}

func TestAClientWithNoRecordYetIsToldOfATrim(t *testing.T) {
	for _, version := range []int16{oldFetch, newFetch} {
		for _, reconnects := range []bool{false, true} {
			withPort(t, 0, func(p *port) {
				c := p.logIn()
				place := p.fetch(c, version, busy, oldestOffset).next
				p.Commit(servicetest.Writes(30, 10))
				if p.trim(20); reconnects {
					c = p.logIn()
				}
				if got := p.fetch(c, version, busy, place); got.failure != offsetLost {
					t.Errorf("version %d got %+v; reconnected: %v", version, got, reconnects)
				}
			})
		}
	}
}

func TestAnOldFetchStartsAtTheOldestRecordIfItCannotHaveMissedAny(t *testing.T) {
	withPort(t, 30, func(p *port) {
		p.notesWriters = true
		p.trim(20)
		sarama := p.logInWith("sarama") // which takes markers, and so never stays at that offset
		got := []fetched{p.fetch(p.logIn(), oldFetch, quiet, oldestOffset), p.fetch(sarama, oldFetch, busy, oldestOffset), p.fetch(sarama, oldFetch, quiet, oldestOffset)}
		if want := []fetched{{}, {records: 10, next: 31}, {markers: 1, next: 31}}; !slices.Equal(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func TestATrimStopsOnlyThePartitionsWhoseRecordsItTook(t *testing.T) {
	withPort(t, 30, func(p *port) {
		p.notesWriters = true
		p.trim(20)
		if got := [...]code{p.fetch(p.logIn(), newFetch, quiet, 2).failure, p.fetch(p.logIn(), newFetch, busy, 2).failure}; got != [...]code{noError, offsetLost} {
			t.Errorf("the quiet and the busy partition got the errors %v", got)
		}
	})
}

func TestAQuietPartitionOutlastsATrimOfWhatItHasPassed(t *testing.T) {
	withPort(t, 30, func(p *port) {
		if got := p.fetch(p.logIn(), oldFetch, quiet, 1); got != (fetched{next: 1}) {
			t.Errorf("a client that takes markers for records got %+v", got)
		}
		place := p.fetch(p.logIn(), newFetch, quiet, 1).next
		p.trim(20)
		if got := p.fetch(p.logIn(), newFetch, quiet, place); got != (fetched{next: 31}) {
			t.Errorf("after the trim, a new connection got %+v", got)
		}
	})
}

func TestAPausedReaderPassesWhatItsGroupKnowsToBeQuiet(t *testing.T) {
	withPort(t, 0, func(p *port) {
		c := p.logIn()
		p.fetch(c, newFetch, quiet, 1)
		p.Commit(servicetest.Writes(21, 10))
		p.shards = []api.ShardStatus{busy: {Cursor: p.End()}, quiet: {Cursor: p.End(), Passed: 21}}
		p.trim(20)
		if got := p.fetch(c, newFetch, quiet, 1); got.failure != noError {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAValidatorWhoseReadFailsLeadsNoPartition(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.ports["v2"] = node.KafkaPort{Address: "127.0.0.2:7404"}
		p.archiveAll()
		p.trim(5)
		p.archive.Failure.Store(api.Errorf(api.Repairing, "the bucket refuses this validator"))
		c := p.logIn()
		if got := p.fetch(c, newFetch, busy, 1); got.failure != notLeader {
			t.Errorf("got %+v", got)
		}
		r := c.ask(&kmsg.MetadataRequest{Version: 4, Topics: []kmsg.MetadataRequestTopic{{Topic: new("weir-2")}}}).(*kmsg.MetadataResponse)
		for _, partition := range r.Topics[0].Partitions {
			if partition.Leader != r.Brokers[1].NodeID {
				t.Errorf("it still leads partition %d", partition.Partition)
			}
		}
	})
}

func TestRecordsThatNoBrokerCanReadAreCalledTrimmed(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.keyElsewhere = true
		p.trim(5)
		if got := p.fetch(p.logIn(), newFetch, busy, 1); got.failure != offsetLost || p.ports["v1"].Failing {
			t.Errorf("got %+v from %+v", got, p.ports["v1"])
		}
	})
}

func TestOnlyAFetchAtItsCursorShowsThatAConsumerLacksTheKey(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.keyElsewhere, p.shards = true, slices.Repeat([]api.ShardStatus{{Cursor: p.End().At(2)}}, 2)
		p.trim(5)
		c := p.logIn()
		c.ask(&kmsg.OffsetFetchRequest{Version: 5, Group: "fraud", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "weir-2", Partitions: []int32{busy}}}})
		if p.fetch(c, newFetch, busy, 1); p.lackedKey {
			t.Error("a monitor or another reader had it listed as trimmed")
		}
		if p.fetch(c, newFetch, busy, 3); !p.lackedKey {
			t.Error("its own reader did not have it listed as trimmed")
		}
	})
}

func (p *port) logInWith(software string) client {
	c := p.logIn()
	c.ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "1"})
	return c
}

// commitVoids stands in for another partition's records.
func (p *port) commitVoids(count int) {
	voids := servicetest.Writes(count, 0)
	for i := range voids {
		voids[i].ID[0], voids[i].ID[1], voids[i].Void = 0xff, byte(p.End().Position), true
	}
	p.Commit(voids)
}

func TestAClientThatMayBeLibrdkafkaGetsNoMarkerAfterARecord(t *testing.T) {
	withPort(t, 3, func(p *port) {
		c := p.logInWith("librdkafka")
		p.commitVoids(2)
		got := []fetched{
			p.fetch(c, newFetch, busy, 1), p.fetch(c, newFetch, busy, 4), p.fetch(p.logInWith("renamed"), newFetch, busy, 4),
			p.fetch(p.logInWith("kgo"), newFetch, busy, 4), p.fetch(c, newFetch, quiet, 1), p.fetch(c, newFetch, quiet, 4),
		}
		marked := fetched{markers: 1, next: 6}
		if want := []fetched{{records: 3, next: 4}, {next: 4}, {next: 4}, marked, marked, marked}; !slices.Equal(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func TestLibrdkafkaIsShownAQuietPartitionsEndWhileTheLogMoves(t *testing.T) {
	withPort(t, 3, func(p *port) {
		c, r := p.logInWith("librdkafka"), fetchOf("weir-2", 1)
		asked := &r.Topics[0].Partitions[0]
		asked.Partition, asked.FetchOffset = quiet, p.fetch(c, newFetch, quiet, oldestOffset).next
		p.commitVoids(2)
		if end := c.ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[0].HighWatermark; asked.FetchOffset != 4 || end != 4 {
			t.Errorf("a fetch at %d was told that the end is at %d", asked.FetchOffset, end)
		}
		time.Sleep(sparseMarkersEvery)
		if got := p.fetch(c, newFetch, quiet, 4); got.next != 6 {
			t.Errorf("a later one got %+v", got)
		}
	})
}
