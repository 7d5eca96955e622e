package recordjson

import (
	"bytes"
	standard "encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

// samples draws each field from a few values, so that neighbours both share and differ.
func samples(count int) (records []api.Record) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	data := func(n int) []byte {
		drawn := make([]byte, n)
		_, _ = source.Read(drawn)
		return drawn
	}
	for range count {
		r := api.Record{
			Position: 1 + random.Uint64N(1<<random.IntN(63)), Time: api.TimeOf(random.Int64N(3) * 900_000_000_123),
			Gateway: []string{"shop", "cafe-7", ""}[random.IntN(3)], ID: api.ID(data(16)), KeyVersion: random.Uint32N(3),
			Payload: data(random.IntN(1 << random.IntN(16))), Signature: data(64 * random.IntN(2)), Void: random.IntN(4) == 0,
		}
		if epoch := random.Uint64N(3); epoch != 0 {
			r.Cursor = api.Cursor{Log: api.LogID{byte(random.IntN(2))}, Epoch: epoch, Term: random.Uint64N(2), Position: r.Position}
		}
		if count := uint16(random.IntN(3) * 700); count > 0 {
			r.Bundle = api.BundlePlace{Index: uint16(random.IntN(2)) * (count - 1), Bundle: api.Bundle{Count: count, Seed: api.Seed{0xff, byte(random.IntN(2))}}}
		}
		records = append(records, r)
	}
	return records
}

func TestRecordsTakeTheQuickWayThereAndBack(t *testing.T) {
	var e Encoder
	var d Decoder
	want := samples(2000)
	got := make([]api.Record, len(want))
	for i := range want {
		text := e.Append(nil, &want[i])
		if usual, err := standard.Marshal(want[i]); err != nil || !bytes.Equal(text, usual) {
			t.Fatalf("encoded %s as %s (%v)", usual, text, err)
		}
		d.rest, d.ok = text, true
		if d.record(&got[i]); !d.ok {
			t.Fatalf("%s needs the general decoder", text)
		}
		clear(text)
	}
	for i := range got {
		_, _ = append(got[i].Payload, '!'), append(got[i].Signature, '!') // which must spare the neighbours
	}
	if !reflect.DeepEqual(got, want) {
		t.Error("the records changed")
	}
}

func decodesAsUsual(t *testing.T, d *Decoder, text []byte) {
	t.Helper()
	agree(t, text, d.Record)
	agree(t, text, d.Page)
}

func agree[T any](t *testing.T, text []byte, decode func([]byte) (T, error)) {
	t.Helper()
	var want T
	wantErr := json.Unmarshal(text, &want)
	if got, err := decode(text); (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
		t.Fatalf("%q gave %+v, %v; want %+v, %v", text, got, err, want, wantErr)
	}
}

func texts() (record, page []byte) {
	record = new(Encoder).Append(nil, &api.Record{
		Position: 922337203685477581, Time: api.TimeOf(1_800_000_000_123), Gateway: "shop", KeyVersion: 429496730,
		Payload: bytes.Repeat([]byte("pay?"), 25), Signature: []byte("sign"), Cursor: api.Cursor{Epoch: 1, Term: 2, Position: 922337203685477581},
	})
	return record, slices.Concat([]byte(`{"records":[`), record, []byte(","), record, []byte(`],"next":3,"last":9}`))
}

func TestAlteredTextDecodesAsUsual(t *testing.T) {
	var d Decoder
	record, page := texts()
	for _, text := range [][]byte{record, page} {
		for i := range text {
			decodesAsUsual(t, &d, text[:i])
			for _, other := range []string{"", "0", "9", `"`, `\`, `\u0041`, "\n", " ", "=", ",", "-", "\xff"} {
				decodesAsUsual(t, &d, slices.Concat(text[:i], []byte(other), text[i:]))
				decodesAsUsual(t, &d, slices.Concat(text[:i], []byte(other), text[i+1:]))
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	record, page := texts()
	f.Add(record, page)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var d Decoder
		decodesAsUsual(t, &d, first)
		decodesAsUsual(t, &d, second)
	})
}
