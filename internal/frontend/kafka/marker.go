package kafka

import "github.com/twmb/franz-go/pkg/kmsg"

const (
	// markersFrom is the first version of Fetch that gets markers. kafka-go and kafka-python 2.0,
	// which use older ones, would hand a marker to the program as a record.
	markersFrom = 11

	// librdkafka's queue is ahead of its program. As it closes, it drops the records there, but commits the offset of a marker that
	// follows them. Programs may change the name that it gives, so it is known only by using this version of ApiVersions or a later one.
	queuesMarkersFrom = 3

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

// emptyBatchAt is what compaction leaves. It moves a client's next fetch on, but nothing that librdkafka would commit. It makes kafkajs spin.
func emptyBatchAt(offset int64) []byte {
	batch := make([]byte, recordsAt)
	putHeader(batch, &kmsg.RecordBatch{
		FirstOffset: offset, FirstTimestamp: noTime, MaxTimestamp: noTime, Magic: 2, PartitionLeaderEpoch: -1, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
	})
	return batch
}
