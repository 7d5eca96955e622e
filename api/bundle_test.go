package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

// The vectors were computed apart from this package, with OpenSSL's Ed25519, AES and SHA-256.
func TestBundleVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/bundle-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var file struct {
		Vectors []struct {
			Name   string      `json:"name"`
			Scheme api.Scheme  `json:"scheme"`
			Secret hexBytes    `json:"secret_hex"`
			LogID  api.LogID   `json:"log_id"`
			Signed hexBytes    `json:"signed_hex"`
			Writes []api.Write `json:"writes"`
		}
	}
	if err := json.Unmarshal(text, &file); err != nil || len(file.Vectors) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for _, v := range file.Vectors {
		signer, writes := api.NewSigner(v.Scheme, [api.KeyBytes]byte(v.Secret)), slices.Clone(v.Writes)
		if signer.SignBundle(v.LogID, writes[0].Bundle.Seed, writes); !reflect.DeepEqual(writes, v.Writes) {
			t.Errorf("%s: the writes are %+v, want %+v", v.Name, writes, v.Writes)
		}
		if signed := api.AppendSignedBundle(nil, v.LogID, writes); !bytes.Equal(signed, v.Signed) {
			t.Errorf("%s: signed bytes are %x, want %x", v.Name, signed, v.Signed)
		}
		if err := api.VerifyBundle(v.Scheme, new(signer.PublicKey()), v.LogID, asRecords(writes)); err != nil {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}

var bundleSigner = api.NewSigner(api.Ed25519, [api.KeyBytes]byte{1})

func signedBundle(count, payloadBytes int) []api.Write {
	writes := make([]api.Write, count)
	for i := range writes {
		writes[i] = api.Write{Gateway: "shop", ID: api.ID{1, byte(i >> 8), byte(i)}, Payload: make([]byte, payloadBytes)}
	}
	bundleSigner.SignBundle(api.LogID{}, api.Seed{7}, writes)
	return writes
}

func asRecords(writes []api.Write) []api.Record {
	records := make([]api.Record, len(writes))
	for i, w := range writes {
		records[i] = api.Record{Gateway: w.Gateway, ID: w.ID, Payload: w.Payload, Void: w.Void, Signature: writes[0].Signature}
		records[i].Bundle.Bundle = writes[0].Bundle
	}
	return renumber(records)
}

// renumber hides what was done to the records, as a forger would.
func renumber(records []api.Record) []api.Record {
	for i := range records {
		records[i].Position, records[i].Bundle.Index, records[i].Bundle.Count = uint64(100+i), uint16(i), uint16(len(records))
	}
	return records
}

func TestAnyChangeFailsABundlesCheck(t *testing.T) {
	key := bundleSigner.PublicKey()
	for count := 2; count <= 9; count++ {
		writes := signedBundle(count, 0)
		if err := api.VerifyBundle(api.Ed25519, &key, api.LogID{}, asRecords(writes)); err != nil {
			t.Fatal(err)
		}
		for i := range count {
			for name, change := range map[string]func(r []api.Record) []api.Record{
				"payload":   func(r []api.Record) []api.Record { r[i].Payload = []byte{0}; return r },
				"ID":        func(r []api.Record) []api.Record { r[i].ID[15]++; return r },
				"void":      func(r []api.Record) []api.Record { r[i].Void = true; return r },
				"gateway":   func(r []api.Record) []api.Record { r[i].Gateway = "other"; return r },
				"seed":      func(r []api.Record) []api.Record { r[i].Bundle.Seed[0]++; return r },
				"position":  func(r []api.Record) []api.Record { r[i].Position += 50; return r },
				"signature": func(r []api.Record) []api.Record { r[i].Signature = make([]byte, api.SignatureBytes); return r },
				"missing":   func(r []api.Record) []api.Record { return slices.Delete(r, i, i+1) },
				"dropped":   func(r []api.Record) []api.Record { return renumber(slices.Delete(r, i, i+1)) },
				"added":     func(r []api.Record) []api.Record { return renumber(slices.Insert(r, i, r[i])) },
				"reordered": func(r []api.Record) []api.Record { r[i], r[(i+1)%count] = r[(i+1)%count], r[i]; return renumber(r) },
			} {
				if api.VerifyBundle(api.Ed25519, &key, api.LogID{}, change(asRecords(writes))) == nil {
					t.Errorf("record %d of %d: %s passed", i, count, name)
				}
			}
		}
	}
}

func TestWhichWritesAreSignedTogether(t *testing.T) {
	single, three := api.Write{Gateway: "shop", Signature: make([]byte, api.SignatureBytes)}, signedBundle(3, 1)
	otherKey, unparsed := slices.Clone(three), slices.Clone(three)
	otherKey[2].KeyVersion, unparsed[1] = 2, api.Write{}
	for name, c := range map[string]struct {
		writes []api.Write
		count  int
		reason api.Reason
	}{
		"a single write":              {[]api.Write{single, three[1]}, 1, ""},
		"a bundle":                    {slices.Concat(three, three[1:]), 3, ""},
		"the largest":                 {signedBundle(api.MaxBundleWrites, 0), api.MaxBundleWrites, ""},
		"cut short by the end":        {three[:2], 2, api.Malformed},
		"cut short by a single write": {[]api.Write{three[0], single, three[1]}, 1, api.Malformed},
		"cut short by another bundle": {slices.Concat(three[:2], three), 2, api.Malformed},
		"another key":                 {otherKey, 3, api.Malformed},
		"a write that did not parse":  {unparsed, 3, api.Malformed},
		"too large":                   {signedBundle(2, api.MaxBundleBytes/2), 2, api.TooLarge},
	} {
		count, cause := api.SignedTogether(c.writes)
		if count != c.count || (cause == nil) != (c.reason == "") || cause != nil && cause.Reason != c.reason {
			t.Errorf("%s: got %d and %v", name, count, cause)
		}
	}
}

func BenchmarkBundleTree(b *testing.B) {
	for _, count := range []int{3, 64, 512} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			writes, signed := signedBundle(count, 200), []byte(nil)
			for b.Loop() {
				signed = api.AppendSignedBundle(signed[:0], api.LogID{}, writes)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/record")
		})
	}
}
