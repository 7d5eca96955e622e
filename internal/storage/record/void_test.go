package record

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
)

func TestABatchKeepsVoidsApartFromEmptyPayloads(t *testing.T) {
	for _, voidEvery := range []int{1, 3, 1000} {
		records, rows := make([]Record, 200), make([][]byte, 200)
		for i := range records {
			r := Record{Key: Key{1, api.ID{byte(i)}}, KeyVersion: 1, Void: i%voidEvery == 0, Signature: make([]byte, api.SignatureBytes), Payload: []byte{}}
			if !r.Void {
				r.Payload = bytes.Repeat([]byte("pay "), i%4)
			}
			if records[i], rows[i] = r, r.Append(nil); len(rows[i]) != r.Size() {
				t.Fatalf("record %d takes %d bytes, and states %d", i, len(rows[i]), r.Size())
			}
		}
		if _, err := Pack(Level3, rows, Thorough); !errors.Is(err, ErrMalformed) {
			t.Errorf("packing voids at level 3 gave %v", err)
		}
		draft, err := Pack(Level4, rows, Thorough)
		if err != nil {
			t.Fatal(err)
		}
		batch, err := Open(&raftpb.Entry{Data: draft.Place(1, Date{})})
		if err != nil || batch.Level != Level4 {
			t.Fatalf("the batch opens as %+v, %v", batch, err)
		}
		stored, err := batch.Records()
		if err != nil {
			t.Fatal(err)
		}
		for i, want := range records {
			if got := stored.At(uint64(i + 1)); !reflect.DeepEqual(got, want) {
				t.Fatalf("record %d is %+v, want %+v", i, got, want)
			}
		}
	}
}
