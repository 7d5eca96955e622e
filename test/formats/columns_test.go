//go:build extras

package formats

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// The sample "bundles" has one gateway, so none of its columns is stored by bundle. This is one entry's data, in which five are.
// The packer always stores the last two plain.
const columnsSample, columnsRecords, columnsRun = "bundle-columns", 120, 40

// columnsRecord makes three runs that differ widely in every column. Each is a record by itself and then a bundle, with one void.
func columnsRecord(position uint64) record.Record {
	run, index := (position-1)/columnsRun, (position-1)%columnsRun
	r := record.Record{
		Key: record.Key{Gateway: uint32(1 + run*500_000)}, KeyVersion: uint32(1 + run*100), Void: position == columnsRun,
		Signature: bytes.Repeat([]byte{byte(2*run + min(index, 1))}, api.SignatureBytes),
	}
	binary.BigEndian.PutUint64(r.ID[:], (1_700_000_000_000+run*60_000+index)<<16|7<<12|run<<10|index%2)
	binary.BigEndian.PutUint64(r.ID[8:], 1<<63|run<<56|index%3<<32|run<<24|index)
	if index > 0 {
		r.Bundle = api.BundlePlace{Index: uint16(index - 1), Bundle: api.Bundle{Count: columnsRun - 1, Seed: api.Seed{byte(run + 1)}}}
	}
	if !r.Void {
		r.Payload = fmt.Appendf(nil, "%*d", int(run*200), position)
	}
	return r
}

func writeBundleColumns(t *testing.T, set string) {
	var rows [][]byte
	for position := uint64(1); position <= columnsRecords; position++ {
		rows = append(rows, new(columnsRecord(position)).Append(nil))
	}
	draft, err := record.Pack(record.NewestLevel, rows, record.Thorough)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(set, columnsSample), draft.Place(1, record.Date{}), 0o600))
}

func TestASampleBatchWithColumnsByBundleIsStillRead(t *testing.T) {
	for _, set := range setsWith(t, columnsSample) {
		data, err := os.ReadFile(filepath.Join(set, columnsSample))
		must(t, err)
		checkColumnsAreByBundle(t, data)
		batch, err := record.Open(&raftpb.Entry{Data: data})
		if must(t, err); batch.Level < record.Level6 || batch.Count != columnsRecords {
			t.Fatalf("%s holds %+v", set, batch.Description)
		}
		stored, err := batch.Records()
		must(t, err)
		for position, r := range stored.From(1) {
			if !bytes.Equal(r.Append(nil), new(columnsRecord(position)).Append(nil)) {
				t.Fatalf("%s: position %d holds %+v", set, position, r)
			}
		}
	}
}

// checkColumnsAreByBundle walks the batch as docs/format-entries.md lays it out.
func checkColumnsAreByBundle(t *testing.T, data []byte) {
	const bundles = columnsRecords / columnsRun
	data = data[26+2+20*bundles+2*bundles*api.SignatureBytes:]
	for column := range 5 {
		if data[0] != 128 {
			t.Fatalf("column %d begins with %d", column, data[0])
		}
		data = data[1:]
		for _, numbers := range [...]int{2 * bundles, columnsRecords - bundles} {
			_, leastBytes := binary.Uvarint(data[1:])
			data = data[1+leastBytes+(numbers*int(data[0])+7)/8:]
		}
	}
}
