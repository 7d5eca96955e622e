package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"testing"
	"unicode/utf8"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/submit"
)

func parseBatch(text []byte) (*submit.Batch, error) {
	batch := submit.New(mostWrites(text))
	return batch, new(parser).run((*parser).batch, text, make([]byte, 0, decodedBytes(len(text))), batch)
}

// FuzzParse holds the parser to encoding/json: it takes only valid JSON, and
// every write that it takes means the same to both.
func FuzzParse(f *testing.F) {
	f.Add([]byte(marshal(f, api.Batch{Writes: servicetest.Writes(2, 160)})))
	for _, c := range badWrites {
		f.Add([]byte(`{"writes":[` + c.body + "," + goodWrite + `]}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		batch, err := parseBatch(text)
		defer batch.Release()
		if err != nil {
			return
		}
		var reference struct{ Writes []json.RawMessage }
		if err := json.Unmarshal(text, &reference); err != nil || len(reference.Writes) != len(batch.Writes) {
			t.Fatalf("took %d writes where encoding/json finds %d: %v", len(batch.Writes), len(reference.Writes), err)
		}
		for i, got := range batch.Writes {
			if !api.ValidName(got.Gateway) {
				continue // rejected here, or by the service
			}
			if want := decode[api.Write](t, reference.Writes[i]); !sameWrite(got, want) {
				t.Fatalf("parsed %s as %+v", reference.Writes[i], got)
			}
		}
	})
}

// FuzzParseEncoded is the converse: whatever encoding/json writes is taken.
func FuzzParseEncoded(f *testing.F) {
	f.Add("shop-17", []byte("payload"), make([]byte, api.SignatureBytes), uint32(0))
	f.Add("<\u2028é>", []byte(nil), []byte{0xff}, uint32(math.MaxUint32))
	f.Fuzz(func(t *testing.T, gateway string, payload, signature []byte, version uint32) {
		want := api.Write{Gateway: string([]rune(gateway)), Payload: payload, Signature: append([]byte{}, signature...), KeyVersion: version}
		if copy(want.ID[:], payload); version > 0 {
			want.Bundle = api.Bundle{Count: 1 + uint16(version%api.MaxBundleWrites), Seed: api.Seed(want.ID)}
		}
		batch, err := parseBatch([]byte(marshal(t, api.Batch{Writes: []api.Write{want, want}})))
		defer batch.Release()
		if err != nil || !sameWrite(batch.Writes[0], want) || !sameWrite(batch.Writes[1], want) {
			t.Fatalf("%+v was parsed as %+v: %v", want, batch.Writes, err)
		}
	})
}

func TestAZeroBundleIsNone(t *testing.T) {
	for _, none := range []string{"null", marshal(t, api.Bundle{})} {
		batch, err := parseBatch([]byte(`{"writes":[` + changed("{", `{"bundle":`+none+",") + "]}"))
		if err != nil || !sameWrite(batch.Writes[0], decode[api.Write](t, []byte(goodWrite))) {
			t.Errorf("%s gave %+v, %v", none, batch.Writes, err)
		}
	}
}

func sameWrite(a, b api.Write) bool {
	return a.Gateway == b.Gateway && a.ID == b.ID && a.KeyVersion == b.KeyVersion && a.Bundle == b.Bundle &&
		bytes.Equal(a.Payload, b.Payload) && bytes.Equal(a.Signature, b.Signature)
}

// The vector decoder has its own check of the alphabet, which short inputs miss.
func TestBase64TakesWhatTheStandardLibraryTakes(t *testing.T) {
	for _, at := range []int{0, 17, 40, 127} {
		for c := range 256 {
			text := bytes.Repeat([]byte("A"), 128)
			text[at] = byte(c)
			want, err := base64.StdEncoding.DecodeString(string(text))
			p := parser{decoded: make([]byte, 0, decodedBytes(len(text)))}
			if got, problem := p.base64(text); (problem == "") != (err == nil) || err == nil && !bytes.Equal(got, want) {
				t.Errorf("with %q at %d got %x %q, want %x %v", byte(c), at, got, problem, want, err)
			}
		}
	}
}

// FuzzEncode holds the handwritten encoders to encoding/json.
func FuzzEncode(f *testing.F) {
	f.Add("", []byte{}, uint32(0), 0.0, false)
	f.Add("a \"b\" <c>\n\xff", bytes.Repeat([]byte{0xfb, 1}, 99), uint32(77), 1234.5678, true)
	f.Fuzz(func(t *testing.T, text string, data []byte, n uint32, pace float64, flag bool) {
		if !(pace > 0 && pace < math.MaxFloat64) {
			pace = 0
		}
		data = append([]byte{}, data...)
		result := api.Result{
			Outcome: api.Refused, Position: uint64(n) << 30, Duplicate: flag, Bundles: flag, Reason: api.Reason(text),
			RetryAfterMS: int64(n), Pace: pace, Field: text + "f", Message: text,
		}
		sameJSON(t, appendResult(nil, &result), result)
		cause := api.Error{Reason: api.Trimmed, Field: text, Message: text, RetryAfterMS: int64(n), FirstPosition: uint64(n) * 2}
		sameJSON(t, appendError(nil, &cause), cause)
		record := api.Record{Position: uint64(n) * 3, Gateway: text, KeyVersion: n, Payload: data, Signature: data[len(data)/2:], Trimmed: flag}
		copy(record.ID[:], data)
		sameJSON(t, new(recordjson.Encoder).Append(nil, &record), record)
	})
}

func sameJSON[T any](t *testing.T, encoded []byte, value T) {
	t.Helper()
	got, want := marshal(t, decode[T](t, encoded)), marshal(t, decode[T](t, []byte(marshal(t, value))))
	if got != want || !utf8.Valid(encoded) {
		t.Fatalf("encoded %s as %q", want, encoded)
	}
}
