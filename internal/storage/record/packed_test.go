package record

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
)

// maker makes records from a seed.
type maker struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newMaker(seed byte) maker {
	source := rand.NewChaCha8([32]byte{seed})
	return maker{rand.New(source), source}
}

func (m maker) bytes(n int) []byte {
	p := make([]byte, n)
	_, _ = m.source.Read(p) // it never fails
	return p
}

func (m maker) text() []byte {
	return fmt.Appendf(nil, `{"from":"account %d","to":"account %d","amount":%d,"currency":"EUR","note":"month-end settlement"}`,
		m.IntN(1e6), m.IntN(1e6), m.IntN(1e5))
}

func (m maker) noise() []byte { return m.bytes(128 + m.IntN(65)) }

// typical makes records with the UUIDv7s of one second, from 35,000 gateways.
func (m maker) typical(count int, payload func() []byte) []Record {
	records := make([]Record, count)
	for i := range records {
		id := api.ID(m.bytes(16))
		binary.BigEndian.PutUint64(id[:], (1_800_000_000_000+m.Uint64N(1000))<<16|0x7000|m.Uint64N(1<<12))
		id[8] = 0x80 | id[8]&0x3f
		records[i] = Record{Key: Key{1 + m.Uint32N(35_000), id}, KeyVersion: 1, Signature: m.bytes(api.SignatureBytes), Payload: payload()}
	}
	return records
}

// odd makes records whose every field may be at one of its limits.
func (m maker) odd(count int) []Record {
	number := func() uint32 { return []uint32{0, 1, m.Uint32() >> m.IntN(32), math.MaxUint32}[m.IntN(4)] }
	records := make([]Record, count)
	for i := range records {
		id := [][]byte{make([]byte, 16), bytes.Repeat([]byte{0xff}, 16), m.bytes(16)}[m.IntN(3)]
		payload := [][]byte{{}, m.text(), m.noise(), make([]byte, m.IntN(3000))}[m.IntN(4)]
		records[i] = Record{Key: Key{number(), api.ID(id)}, KeyVersion: number(), Signature: m.bytes(api.SignatureBytes), Payload: payload}
	}
	return records
}

func encodeAll(records []Record) (encoded [][]byte) {
	for _, r := range records {
		encoded = append(encoded, r.Append(nil))
	}
	return encoded
}

var someDate = Date{UnixMilli: 1_800_000_000_123, Known: true}

func packed(t testing.TB, level Level, effort Effort, records []Record) *raftpb.Entry {
	t.Helper()
	draft, err := Pack(level, encodeAll(records), effort)
	if err != nil {
		t.Fatal(err)
	}
	return &raftpb.Entry{Data: draft.Place(41, someDate)}
}

func unpack(e *raftpb.Entry) (*Batch, [][]byte, error) {
	batch, err := Open(e)
	if err != nil {
		return nil, nil, err
	}
	records, err := batch.Records()
	if err != nil {
		return batch, nil, err
	}
	var encoded [][]byte
	for _, r := range records.From(0) {
		encoded = append(encoded, r.Append(nil))
	}
	return batch, encoded, nil
}

func checkRoundTrip(t *testing.T, level Level, effort Effort, records []Record) {
	t.Helper()
	want := bytes.Join(encodeAll(records), nil)
	batch, got, err := unpack(packed(t, level, effort, records))
	if err != nil || !bytes.Equal(bytes.Join(got, nil), want) {
		t.Fatalf("%d records changed at level %d: %v", len(records), level, err)
	}
	if dated := batch.Date == someDate; batch.First != 41 || batch.RecordBytes != len(want) || batch.Level > level || batch.Level < min(level, Level2) || dated != (level >= Level2) {
		t.Fatalf("%d bytes at level %d are described as %+v", len(want), level, batch.Description)
	}
}

func TestRecordsComeBackUnchangedFromEveryFormat(t *testing.T) {
	m := newMaker(1)
	for count := 1; count <= 200; count++ {
		checkRoundTrip(t, Level1, Quick, m.odd(count))
		checkRoundTrip(t, Level2, Effort(count%2), m.odd(count))
		checkRoundTrip(t, Level3, Thorough, m.odd(count))
		checkRoundTrip(t, Level2, Quick, m.typical(count, m.noise))
	}
	checkRoundTrip(t, Level2, Quick, m.typical(3, func() []byte { return make([]byte, api.MaxPayloadBytes) }))
	checkRoundTrip(t, Level2, Quick, m.typical(5000, func() []byte { return nil }))
}

func TestWhatARecordTakesOnDisk(t *testing.T) {
	const count = 200
	m := newMaker(2)
	randomIDs := m.typical(count, m.noise)
	for i := range randomIDs {
		randomIDs[i].ID = api.ID(m.bytes(16))
	}
	for name, c := range map[string]struct {
		records []Record
		// A record may take its signature, headBytes, and this part of its payload.
		headBytes, part float64
	}{
		"noise":      {m.typical(count, m.noise), 14, 1},
		"random IDs": {randomIDs, 19.5, 1},
		"text":       {m.typical(count, m.text), 14, 0.2},
		"base64":     {m.typical(count, func() []byte { return base64.StdEncoding.AppendEncode(nil, m.noise()) }), 14, 0.77},
	} {
		most := 0.0
		for _, r := range c.records {
			most += api.SignatureBytes + c.headBytes + c.part*float64(len(r.Payload))
		}
		if stored := len(packed(t, Level2, Quick, c.records).Data); float64(stored) > most {
			t.Errorf("%s: %d records take %d bytes, over %.0f", name, count, stored, most)
		}
	}
}

func TestHeadsAreReadWithoutThePayloads(t *testing.T) {
	m := newMaker(3)
	records := m.typical(50, m.text)
	e := packed(t, Level2, Quick, records)
	e.Data = e.Data[:len(e.Data)-1]
	batch, _, err := unpack(e)
	if batch == nil || !errors.Is(err, ErrMalformed) {
		t.Fatalf("payloads that are cut short gave %v", err)
	}
	for i, head := range batch.Heads {
		if head.Key != records[i].Key || head.Size() != records[i].Size() {
			t.Errorf("head %d is %+v", i, head)
		}
	}
}

func TestABatchThatIsCutOrPaddedIsRefused(t *testing.T) {
	m := newMaker(4)
	for _, e := range []*raftpb.Entry{
		packed(t, Level1, Quick, m.odd(3)), packed(t, Level2, Quick, m.typical(3, m.noise)), packed(t, Level2, Quick, m.typical(5, m.text)),
		packed(t, Level3, Thorough, m.typical(40, m.text)),
	} {
		longer := append(bytes.Clone(e.Data), 0)
		for size := 1; size <= len(longer); size++ {
			if _, _, err := unpack(&raftpb.Entry{Data: longer[:size]}); errors.Is(err, ErrMalformed) == (size == len(e.Data)) {
				t.Fatalf("%d bytes of a batch of %d gave %v", size, len(e.Data), err)
			}
		}
	}
}

func TestTheUnpackedSizeIsCapped(t *testing.T) {
	m := newMaker(5)
	zeros := func() []byte { return make([]byte, api.MaxPayloadBytes) }
	if _, err := Pack(Level2, encodeAll(m.typical(4, zeros)), Quick); err == nil {
		t.Error("a batch over the limit was packed")
	}
	oversized := NewPacker(Level2)
	for _, r := range m.typical(4, zeros) {
		oversized.Add(&r)
	}
	if _, err := Open(&raftpb.Entry{Data: oversized.packed(Quick).Place(1, Date{})}); !errors.Is(err, ErrMalformed) {
		t.Errorf("a batch over the limit gave %v", err)
	}

	// The heads of small records, over a frame that holds far more.
	e := packed(t, Level2, Quick, m.typical(5, m.text))
	batch, err := Open(e)
	if err != nil {
		t.Fatal(err)
	}
	frame, _ := new(compressor).compress(Level2, zeros(), nil, Quick)
	e.Data = append(e.Data[:len(e.Data)-len(batch.compressed.data)], frame...)
	if _, _, err := unpack(e); !errors.Is(err, ErrMalformed) {
		t.Errorf("a frame that is larger than its heads say gave %v", err)
	}
}

func TestAnUnknownFlagIsNotIgnored(t *testing.T) {
	e := packed(t, Level2, Quick, newMaker(6).odd(2))
	for _, e.Data[flagsAt] = range []byte{0x80 | flagCompressed, flagSplit} {
		if _, err := Describe(e); !errors.Is(err, ErrUnknownKind) {
			t.Errorf("flags %b gave %v", e.Data[flagsAt], err)
		}
	}
}

func TestADateGoesBackOnlyWhenItWasWrongAndIsNeverMadeUp(t *testing.T) {
	var date Date
	for _, step := range []struct {
		level  Level
		clock  int64
		agreed bool
		want   Date
	}{
		{Level3, 500, false, Date{0, false}},
		{Level3, 1000, true, Date{1000, true}},
		{Level3, 900, true, Date{1000, true}},
		{Level3, 5000, false, Date{1000, false}},
		{Level2, 900_000, true, Date{900_000, true}},
		{Level2, 1100, true, Date{900_000, false}},
		{Level3, 1200, true, Date{1200, true}},
		{Level3, -1, true, Date{1200, false}},
	} {
		date = date.Next(step.level, time.UnixMilli(step.clock), step.agreed)
		if at, known := date.Time(); date != step.want || known != date.Known || at.IsZero() == known {
			t.Errorf("%+v gave %+v", step, date)
		}
	}
}

// Whatever opens must be within the limits, and survive being packed again.
func FuzzOpen(f *testing.F) {
	m := newMaker(7)
	for _, records := range [][]Record{m.odd(1), m.odd(4), m.typical(3, m.text), m.typical(2, m.noise)} {
		f.Add(packed(f, Level1, Quick, records).Data)
		f.Add(packed(f, Level2, Quick, records).Data)
	}
	f.Add(packed(f, Level3, Thorough, m.typical(40, m.text)).Data)
	f.Add(packed(f, Level6, Quick, m.inBundles(m.odd(9))).Data)
	f.Add(packed(f, Level6, Quick, m.withMerchant(m.walletsBatch(20))).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, encoded, err := unpack(&raftpb.Entry{Data: data})
		if err != nil || len(encoded) == 0 {
			return
		}
		whole := bytes.Join(encoded, nil)
		if len(encoded) != int(batch.Count) || sizeOfAll(batch) > batch.RecordBytes || batch.MemoryBytes() > 2*len(data)+MaxBatchBytes+1024 {
			t.Fatalf("%d records of %d bytes are described as %+v", len(encoded), len(whole), batch.Description)
		}
		draft, err := Pack(NewestLevel, encoded, Thorough)
		if err != nil {
			t.Fatal(err)
		}
		if _, again, err := unpack(&raftpb.Entry{Data: draft.Place(1, Date{})}); err != nil || !bytes.Equal(bytes.Join(again, nil), whole) {
			t.Fatalf("the records changed when they were packed again: %v", err)
		}
	})
}

func TestASignatureIsFoundAtAGlanceInEveryFormat(t *testing.T) {
	records := newMaker(9).odd(30)
	for level := Level1; level <= NewestLevel; level++ {
		data := packed(t, level, Quick, records).Data
		for position := uint64(40); position <= 71; position++ {
			for i, r := range records {
				held := HoldsSignature(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), position, r.Signature, 0)
				if held != (position == 41+uint64(i)) {
					t.Fatalf("level %d: position %d and the signature of record %d gave %v", level, position, i, held)
				}
			}
		}
	}
}
