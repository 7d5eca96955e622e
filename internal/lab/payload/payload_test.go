package payload

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"encoding/xml"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// sample is writes of 35,000 gateways, 10 µs apart.
func sample(source Source, count int) (payloads [][]byte) {
	d := dice(1)
	for i := range count {
		w := Write{Gateway: Mix(uint64(d.skewed(35_000))), Noise: d.next(), Seq: uint32(i), Turn: uint32(i), At: time.Duration(i) * 10 * time.Microsecond}
		payloads = append(payloads, source.Append([]byte("before"), w)[6:])
	}
	return payloads
}

func TestTransfersAreWellFormed(t *testing.T) {
	type fields struct {
		Debtor  string    `json:"debtor" xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>DbtrAcct>Id>IBAN"`
		Amount  float64   `json:"amount,string" xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>IntrBkSttlmAmt"`
		Created time.Time `json:"created" xml:"FIToFICstmrCdtTrf>GrpHdr>CreDtTm"`
	}
	for name, decode := range map[string]func([]byte, any) error{"json": json.Unmarshal, "iso20022": xml.Unmarshal} {
		for _, payload := range sample(Encodings[name], 500) {
			var f fields
			if err := decode(payload, &f); err != nil || f.Amount <= 0 || f.Created.Sub(monthEnd).Abs() > 4*time.Second {
				t.Fatalf("%s reads as %+v, %v", payload, f, err)
			}
			digits := f.Debtor[4:] + big.NewInt(int64(f.Debtor[0]-'A'+10)*100+int64(f.Debtor[1]-'A'+10)).String() + f.Debtor[2:4]
			if n, ok := new(big.Int).SetString(digits, 10); !ok || n.Mod(n, big.NewInt(97)).Int64() != 1 {
				t.Fatalf("%s has the wrong check digits", f.Debtor)
			}
		}
	}
}

// A generator that grew more repetitive would flatter the log's compression.
func TestTransfersKeepTheirSizeAndTheirEntropy(t *testing.T) {
	for name, want := range map[string]struct{ bytes, leastPacked float64 }{
		"json": {205, 40}, "iso20022": {990, 120}, "binary": {72, 33},
	} {
		const count = 5000
		mean, most := Encodings[name].Sizes()
		var packed bytes.Buffer
		packer, _ := flate.NewWriter(&packed, flate.BestCompression)
		for _, payload := range sample(Encodings[name], count) {
			if _, err := packer.Write(payload); err != nil || len(payload) > most {
				t.Fatalf("%s: a payload of %d bytes, of at most %d: %v", name, len(payload), most, err)
			}
		}
		packer.Close()
		if each := float64(packed.Len()) / count; mean < 0.9*want.bytes || mean > 1.1*want.bytes || each < want.leastPacked {
			t.Errorf("%s: %.0f bytes pack to %.0f, want %+v", name, mean, each, want)
		}
	}
}

func TestAFileOfPayloads(t *testing.T) {
	for text, want := range map[string]string{
		"a\nbb\n":                        "a bb a",
		"\ufeffa\r\n\r\nbb":              "a bb a",
		"\xff\xfea\x00\r\x00\n\x00b\x00": "a b a",
		"\n\n":                           "holds no payloads",
		"a\n" + strings.Repeat("b", api.MaxPayloadBytes+1): "its line 2 has",
	} {
		path := filepath.Join(t.TempDir(), "payloads")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		lines, err := ReadLines(path)
		if err != nil {
			if !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		} else if got := bytes.Join(sample(lines, 3), []byte(" ")); string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	for name, source := range Encodings {
		b.Run(name, func(b *testing.B) {
			var d dice
			var payload []byte
			for b.Loop() {
				payload = source.Append(payload[:0], Write{Gateway: d.next(), Noise: d.next()})
			}
		})
	}
}
