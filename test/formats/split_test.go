//go:build extras

package formats

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// The batches of the sample data folders are too small to be split, so this is one entry's data.
const splitSample, splitRecords = "split-batch", 200

// splitRecord gives fields that are transposed, fields that repeat, and fields of words.
func splitRecord(position uint64) record.Record {
	noise := sha256.Sum256(fmt.Append(nil, position))
	return record.Record{
		Key: record.Key{Gateway: 1, ID: entryAt(int(position)).ID}, KeyVersion: 1, Signature: make([]byte, api.SignatureBytes),
		Payload: [][]byte{
			fmt.Appendf(nil, `{"token":"%x","amount":%d,"note":"monthly sum for \"%d\""}`, noise[:3], position*position, noise[3]%3),
			fmt.Appendf(nil, `<pay to="shop %d">%d</pay>`, noise[0], noise[1]),
			fmt.Appendf(nil, "2030-01-31,%d,,EUR\n", position),
			{0, 1, noise[0], 0, 0, noise[1] % 4},
			{},
		}[position%5],
	}
}

func writeSplitBatch(t *testing.T, set string) {
	var rows [][]byte
	for position := uint64(1); position <= splitRecords; position++ {
		rows = append(rows, new(splitRecord(position)).Append(nil))
	}
	draft, err := record.Pack(record.NewestLevel, rows, record.Thorough)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(set, splitSample), draft.Place(1, record.Date{}), 0o600))
}

func TestASampleSplitBatchIsStillRead(t *testing.T) {
	for _, set := range setsWith(t, splitSample) {
		data, err := os.ReadFile(filepath.Join(set, splitSample))
		must(t, err)
		batch, err := record.Open(&raftpb.Entry{Data: data})
		if must(t, err); batch.Level < record.Level3 || batch.Count != splitRecords {
			t.Fatalf("%s holds %+v", set, batch.Description)
		}
		stored, err := batch.Records()
		must(t, err)
		for position, r := range stored.From(1) {
			if !bytes.Equal(r.Append(nil), new(splitRecord(position)).Append(nil)) {
				t.Fatalf("%s: position %d holds %+v", set, position, r)
			}
		}
	}
}
