package record

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
)

func sample(gateway uint32, payloadBytes int) Record {
	return Record{
		Key: Key{Gateway: gateway, ID: api.ID{1, 2, 3}}, KeyVersion: 1,
		Signature: bytes.Repeat([]byte{7}, api.SignatureBytes), Payload: bytes.Repeat([]byte{9}, payloadBytes),
	}
}

func TestARecordCostsAtMost86BytesBeyondATypicalPayload(t *testing.T) {
	r := sample(1_000_000, 192)
	if overhead := len(r.Append(nil)) - len(r.Payload); overhead != 86 {
		t.Fatalf("the overhead is %d bytes", overhead)
	}
}

func TestABatchYieldsItsRecordsAtConsecutivePositions(t *testing.T) {
	want := []Record{sample(1, 0), sample(128, 127), sample(1<<32-1, api.MaxPayloadBytes)}
	data := make([]byte, RowsHeaderBytes)
	for _, r := range want {
		before := len(data)
		if data = r.Append(data); len(data)-before != r.Size() || r.Size() > MaxBytes {
			t.Fatalf("Append added %d bytes, and Size says %d", len(data)-before, r.Size())
		}
	}
	PutRowsHeader(data, 41, 3)
	batch, err := Open(&raftpb.Entry{Data: data})
	if err != nil || batch.Last() != 43 {
		t.Fatalf("got %+v, %v", batch, err)
	}
	records, err := batch.Records()
	if err != nil {
		t.Fatal(err)
	}
	var got []Record
	for position, r := range records.From(0) {
		if position != 41+uint64(len(got)) {
			t.Fatalf("record %d is at position %d", len(got), position)
		}
		got = append(got, *r)
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatal("the records changed")
	}
}

func FuzzCut(f *testing.F) {
	seed := sample(300, 5)
	f.Add(seed.Append(nil))
	f.Add([]byte{1, 1, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		var r, again Record
		rest, err := r.Cut(data)
		if err != nil {
			return
		}
		if r.Size() > len(data)-len(rest) || len(r.Payload) > api.MaxPayloadBytes {
			t.Fatalf("a record of %d bytes came from %d", r.Size(), len(data)-len(rest))
		}
		if rest, err := again.Cut(r.Append(nil)); err != nil || len(rest) != 0 || !reflect.DeepEqual(r, again) {
			t.Fatalf("%+v came back as %+v, %v", r, again, err)
		}
	})
}
