package kafka

import (
	"io"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

const (
	// markersFrom is the first version of Fetch that gets markers, but for sarama. kafka-go and kafka-python 2.0,
	// which use older ones, would hand a marker to the program as a record.
	markersFrom = 11

	// namesFrom is the first version of ApiVersions in which a client names its software. librdkafka always does.
	namesFrom = 3
	// sparseMarkersEvery leaves librdkafka answers with no marker, since only those show it a partition's end.
	sparseMarkersEvery = 5 * time.Second

	transactional, control = 1 << 4, 1 << 5
)

// markerAt is the batch with which Kafka ends a transaction. Clients step over it, to the next offset.
func markerAt(offset int64) []byte {
	record := kmsg.Record{
		Key:   (&kmsg.ControlRecordKey{Type: kmsg.ControlRecordKeyTypeCommit}).AppendTo(nil),
		Value: new(kmsg.EndTxnMarker).AppendTo(nil),
	}
	record.Length = int32(len(record.AppendTo(nil)) - 1) // less the length's own byte
	batch := record.AppendTo(make([]byte, recordsAt))
	putHeader(batch, &kmsg.RecordBatch{
		FirstOffset: offset, NumRecords: 1, Attributes: transactional | control, FirstTimestamp: noTime, MaxTimestamp: noTime,
		Magic: 2, PartitionLeaderEpoch: -1, FirstSequence: -1,
	})
	return batch
}

// notLibrdkafka has names of clients' software. Programs that embed librdkafka rename it, so any other may be that.
var notLibrdkafka = []string{"apache-kafka-java", "kafka-python", "kgo", "sarama"}

// meetClient takes the rest of an ApiVersions request.
func (c *conn) meetClient(h header, frame io.Reader) error {
	start, err := io.ReadAll(io.LimitReader(frame, maxLoginBytes))
	if err == nil {
		_, err = io.Copy(io.Discard, frame)
	}
	if h.Version >= namesFrom {
		r := kmsg.ApiVersionsRequest{Version: namesFrom}
		c.mayBeLibrdkafka = r.ReadFrom(afterTags(start)) != nil || !slices.Contains(notLibrdkafka, r.ClientSoftwareName)
		c.isSarama = r.ClientSoftwareName == "sarama"
	}
	return err
}

// markPlace returns a batch that takes a client as far as the reader has found no record, if that is any further.
// With its true place, the client can tell any validator whether a trim has passed it.
//
// librdkafka gets none after a record. As it closes, it drops the records that it has fetched ahead, but commits a marker behind them.
func (c *conn) markPlace(f *fetching) []byte {
	place, atEnd := f.batcher.numbering.offset(f.reader.Next), f.reader.Next > f.end
	if place <= f.next || c.mayBeLibrdkafka && (atEnd && time.Since(f.markedEnd) < sparseMarkersEvery || f.mayFollowRecord()) {
		return []byte{}
	}
	if f.next = place; atEnd {
		f.markedEnd = time.Now()
	}
	return markerAt(place - 1)
}

// mayHaveRecordAt reports whether a client that has read through a position may have come there by a record of its shard.
func (c *conn) mayHaveRecordAt(shard api.Shard, position uint64) (may bool) {
	if position == 0 {
		return false
	}
	may = true
	c.search(c.running, func() {
		found := false
		_, err := c.svc.Scan(position, 1, api.Filter{Shard: shard}, func(r *api.Record) { found = found || r.Position == position })
		may = found || err != nil
	})
	return may
}
