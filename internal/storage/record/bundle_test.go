package record

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

// bundleOf makes one bundle of some records.
func (m maker) bundleOf(records []Record) []Record {
	first, b := records[0], api.Bundle{Count: uint16(len(records)), Seed: api.Seed(m.bytes(16))}
	for i := range records {
		r := &records[i]
		r.Gateway, r.KeyVersion, r.Signature, r.Bundle = first.Gateway, first.KeyVersion, first.Signature, api.BundlePlace{Index: uint16(i), Bundle: b}
	}
	return records
}

// inBundles puts the first record and about half of the rest in bundles, and makes some voids.
func (m maker) inBundles(records []Record) []Record {
	for at := 0; at < len(records); at += m.IntN(2) * m.IntN(8) {
		at += len(m.bundleOf(records[at:min(at+1+m.IntN(8), len(records))]))
	}
	for i := range records {
		records[i].Void = len(records[i].Payload) == 0 && m.IntN(2) == 0
	}
	return records
}

func sizeOfAll(b *Batch) (size int) {
	for i := range b.Heads {
		size += b.Heads[i].Size()
	}
	return size
}

func TestBundlesComeBackUnchangedFromRowsAndBatches(t *testing.T) {
	m := newMaker(20)
	for count := 1; count <= 150; count++ {
		want := m.inBundles(m.odd(count))
		fromRows, rowsErr := OpenRows(bytes.Join(encodeAll(want), nil))
		fromPacked, packedErr := Open(packed(t, Level6, Effort(count%2), want))
		if rowsErr != nil || packedErr != nil {
			t.Fatal(rowsErr, packedErr)
		}
		for _, b := range []*Batch{fromRows, fromPacked} {
			records, err := b.Records()
			if err != nil || b.Level != Level6 || int(b.Count) != count || b.RecordBytes != sizeOfAll(b) {
				t.Fatalf("%d records are described as %+v: %v", count, b.Description, err)
			}
			for i, r := range want {
				got := records.At(b.First + uint64(i))
				got.Payload = append([]byte{}, got.Payload...)
				from, to := b.SignedWith(i)
				if !reflect.DeepEqual(got, r) || from != i-int(r.Bundle.Index) || to-from != max(int(r.Bundle.Count), 1) {
					t.Fatalf("record %d of %d is %+v, signed with %d to %d; want %+v", i, count, got, from, to, r)
				}
			}
		}
		if b, err := OpenFor(packed(t, Level6, Quick, want), want[count-1].Gateway); err != nil || len(b.Heads) != count {
			t.Fatalf("the last record's gateway was not found among %d: %v", count, err)
		}
	}
}

func TestNoBatchHoldsPartOfABundle(t *testing.T) {
	m := newMaker(21)
	one, other, single := m.bundleOf(m.typical(3, m.text)), m.bundleOf(m.typical(3, m.text)), m.typical(1, m.text)
	stranger := slices.Clone(one)
	stranger[2].Gateway++
	for name, records := range map[string][]Record{
		"no end": one[:2], "no start": one[1:], "a gap": {one[0], one[2]}, "interrupted": {one[0], single[0], one[1], one[2]},
		"reordered": {one[0], one[2], one[1]}, "two halves": {one[0], other[1], other[2]}, "two gateways": stranger,
	} {
		_, packErr := Pack(Level6, encodeAll(records), Quick)
		if _, rowsErr := OpenRows(bytes.Join(encodeAll(records), nil)); packErr == nil || rowsErr == nil {
			t.Errorf("%s: packing gave %v, and the rows %v", name, packErr, rowsErr)
		}
	}
	if _, err := Pack(Level5, encodeAll(one), Quick); err == nil {
		t.Error("a bundle was packed for level 5")
	}
	rows := append(make([]byte, RowsHeaderBytes), bytes.Join(encodeAll(one), nil)...)
	PutRowsHeader(rows, 1, 3)
	if _, err := Open(Data(rows)); err == nil {
		t.Error("a stored batch in rows held a bundle")
	}
}

func TestAGlanceTellsTheRecordsOfABundleApart(t *testing.T) {
	m := newMaker(22)
	records := m.inBundles(m.odd(60))
	data := packed(t, Level6, Quick, records).Data
	for position := uint64(40); position <= 101; position++ {
		for i, r := range records {
			held := HoldsSignature(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), position, r.Signature, r.Bundle.Index)
			if held != (position == 41+uint64(i)) {
				t.Fatalf("position %d and record %d gave %v", position, i, held)
			}
		}
	}
}

// walletsBatch is one gateway's JSON transfers of a few milliseconds, in bundles of 64.
func (m maker) walletsBatch(count int) []Record {
	records := m.typical(count, func() []byte { return shapes[0].make(m, 1) })
	for i := range records {
		records[i].ID[4], records[i].ID[5] = 0, byte(i/100)
	}
	for bundle := range slices.Chunk(records, 64) {
		bundle[0].Gateway = 1
		m.bundleOf(bundle)
	}
	return records
}

func TestWhatABundledRecordTakesOnDisk(t *testing.T) {
	const count, mostBytes = 768, 45
	if size := len(packed(t, Level6, Thorough, newMaker(23).walletsBatch(count)).Data); size > count*mostBytes {
		t.Errorf("a record takes %.1f bytes", float64(size)/count)
	}
}

func BenchmarkBundledBatches(b *testing.B) {
	for _, count := range []int{192, 768} {
		for effort, name := range [...]string{Quick: "quick", Brisk: "brisk", Thorough: "thorough"} {
			b.Run(fmt.Sprintf("%d/%s", count, name), func(b *testing.B) {
				benchmarkBatches(b, Effort(effort), func(m maker) []Record { return m.walletsBatch(count) })
			})
		}
	}
}
