package record

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestColumnsOfEitherFormReadBackInAnySteps(t *testing.T) {
	random, forms := rand.New(rand.NewPCG(24, 0)), map[bool]int{}
	for range 2000 {
		var values []uint64
		var bundles []bundle
		wide, narrow := uint64(1)<<random.IntN(48), uint64(1)<<random.IntN(12)
		for range 1 + random.IntN(12) {
			base, count := random.Uint64N(wide), 1
			if random.IntN(2) == 0 {
				count += random.IntN(100)
				bundles = append(bundles, bundle{uint16(len(values)), api.Bundle{Count: uint16(count)}})
			}
			for range count {
				values = append(values, base+random.Uint64N(narrow))
			}
		}
		data := new(columnWriter).append([]byte{7}, values, bundles)[1:]
		forms[data[0] == byBundleMark]++
		var r columnReader
		if rest, err := r.cut(data, uint32(len(values)), bundles); err != nil || len(rest) > 0 || len(data) > len(appendColumn(nil, values)) {
			t.Fatalf("%v in %v took %d bytes, and left %d: %v", values, bundles, len(data), len(rest), err)
		}
		for want := range slices.Chunk(values, 1+random.IntN(80)) {
			if got := make([]uint64, len(want)); r.read(got) != slices.Max(want) || !slices.Equal(got, want) {
				t.Fatalf("in %v, read %v for %v", bundles, got, want)
			}
		}
		if _, err := new(columnReader).cut(data[:len(data)-1], uint32(len(values)), bundles); err == nil {
			t.Fatalf("a column of %v passes without its last byte", values)
		}
		if _, err := new(columnReader).cut(data, uint32(len(values)), nil); (err != nil) != (data[0] == byBundleMark) {
			t.Fatalf("with no bundles, a column that begins with %d gave %v", data[0], err)
		}
	}
	if forms[true] < 100 || forms[false] < 100 {
		t.Errorf("the forms came %v times", forms)
	}
}

// withMerchant adds a record of a high gateway number, whose ID is 16 s newer than a wallet's backlog.
func (m maker) withMerchant(records []Record) []Record {
	other := m.walletsBatch(1)[0]
	other.Gateway, other.Bundle, other.ID[4] = 1_000_000, api.BundlePlace{}, 64
	return append(records, other)
}

func TestAnotherGatewaysRecordDoesNotWidenThoseOfBundles(t *testing.T) {
	m := newMaker(25)
	wallets := m.walletsBatch(768)
	records := m.withMerchant(wallets)
	alone, mixed := packed(t, Level6, Thorough, wallets), packed(t, Level6, Thorough, records)
	if more := len(mixed.Data) - len(alone.Data); more > 200 {
		t.Errorf("one more record took %d bytes", more)
	}
	if _, rows, err := unpack(mixed); err != nil || !slices.EqualFunc(rows, encodeAll(records), bytes.Equal) {
		t.Errorf("the records came back changed: %v", err)
	}
	for gateway, want := range map[uint32]int{1: len(records), 2: 0, 1_000_000: len(records)} {
		if got := len(must(OpenFor(mixed, gateway)).Heads); got != want {
			t.Errorf("a reader of gateway %d got %d heads", gateway, got)
		}
	}
}

func TestAColumnByBundleIsStoredAsTheManualSays(t *testing.T) {
	values := []uint64{1000, 6, 5, 5, 5, 5, 5, 5, 5, 6}
	want := []byte{128, 10, 5, 0xe3, 0x03, 0, 1, 0, 1, 1} // the bases 1000 and 5, and then nine bits
	if got := new(columnWriter).append(nil, values, []bundle{{1, api.Bundle{Count: 9}}}); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
