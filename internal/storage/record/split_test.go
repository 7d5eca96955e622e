package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

// checkSplit goes past compress, which would hide a fault by storing the payloads as they are.
func checkSplit(t *testing.T, payloads ...[]byte) {
	t.Helper()
	want, lengths := bytes.Join(payloads, nil), []uint64{}
	for _, p := range payloads {
		lengths = append(lengths, uint64(len(p)))
	}
	var c compressor
	split, _ := c.splitter.run(want, lengths)
	if got, err := Join(make([]byte, 0, len(want)), split); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%.200q was joined as %.200q: %v", want, got, err)
	}
	if !c.compressSplit(want, lengths) {
		if len(split) <= maxSplitBytes(len(want)) {
			t.Fatalf("%.200q was not compressed", want)
		}
	} else if got, err := expand(nil, c.split.Bytes(), flagSplit, len(want)); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%.200q came back as %.200q: %v", want, got, err)
	}
}

func payloadsOf(records []Record) (payloads [][]byte) {
	for _, r := range records {
		payloads = append(payloads, r.Payload)
	}
	return payloads
}

func TestAnyPayloadsAreJoinedAsTheyWere(t *testing.T) {
	const punctuation = "\"\\<>{}[]=&,;|:/ \t\r\n\x00a1"
	m := newMaker(10)
	for _, s := range shapes {
		payloads := payloadsOf(m.shaped(60, s))
		checkSplit(t, payloads...)
		for i, p := range payloads { // no longer well formed
			p[m.IntN(len(p))] = punctuation[m.IntN(len(punctuation))]
			payloads[i] = p[:m.IntN(len(p)+1)]
		}
		checkSplit(t, payloads...)
	}
	var manyNames, aroundLongest [][]byte
	for i := range 2 * maxFields {
		manyNames = append(manyNames, fmt.Appendf(nil, `{"key%d":%d}`, i, i))
	}
	for length := maxTransposed - 20; length <= maxTransposed+1; length++ {
		aroundLongest = append(aroundLongest, bytes.Repeat([]byte{byte(length % 7)}, length))
		checkSplit(t, aroundLongest...)
	}
	checkSplit(t, payloadsOf(m.shaped(4000, shapes[0]))...) // near the most that a batch holds
	wideRow := []byte(strings.Repeat("12,", 2*maxFields))
	checkSplit(t, append(manyNames, wideRow)...)
	checkSplit(t, append([][]byte{wideRow, {}}, manyNames...)...)
}

func TestSplittingSavesOnFieldsAndCostsNothingElsewhere(t *testing.T) {
	// The most that a thorough batch of 350 may keep of a quick one's payloads. The rest have no fields.
	parts := map[string]float64{
		"json": 0.73, "binary": 0.86, "optional": 0.7, "csv": 0.8, "nested": 0.67, "reordered": 0.87, "indented": 0.62,
		"merchants": 0.9, "iso20022": 0.68, "attributes": 0.7, "statement": 0.8, "form": 0.76, "mixed": 0.93,
	}
	m := newMaker(11)
	for _, s := range shapes {
		for _, count := range []int{1, 20, 350} {
			records := m.shaped(count, s)
			size := func(level Level, effort Effort) float64 {
				batch := must(Open(packed(t, level, effort, records)))
				if batch.compressed == nil {
					return float64(len(batch.payloads))
				}
				return float64(len(batch.compressed.data))
			}
			most := size(Level2, Thorough)
			if part, hasFields := parts[s.name]; hasFields && count == 350 {
				most = part * size(Level2, Quick)
			}
			if got := size(Level3, Thorough); got > most {
				t.Errorf("%s: %d payloads take %.0f bytes, over %.0f", s.name, count, got, most)
			}
			checkRoundTrip(t, Level2, Thorough, records)
			checkRoundTrip(t, Level3, Thorough, records)
		}
	}
}

func TestOnlyASplitBatchNeedsTheThirdLevel(t *testing.T) {
	records := newMaker(12).shaped(100, shapes[0])
	for effort, want := range map[Effort]Level{Quick: Level2, Thorough: Level3} {
		if d := must(Describe(packed(t, Level3, effort, records))); d.Level != want {
			t.Errorf("effort %d gave %+v", effort, d)
		}
	}
}

func TestPayloadsThatFailTheirCheckAreStoredAsTheyAre(t *testing.T) {
	payloads := payloadsOf(newMaker(13).shaped(100, shapes[0]))
	var lengths []uint64
	for _, p := range payloads[:len(payloads)-1] { // so that the splitter loses one
		lengths = append(lengths, uint64(len(p)))
	}
	want := bytes.Join(payloads, nil)
	if stored, flags := new(compressor).compress(Level3, want, lengths, Thorough); flags != 0 || !bytes.Equal(stored, want) {
		t.Errorf("%d bytes were stored as %d, with flags %b", len(want), len(stored), flags)
	}
}

func numbers(values ...int) (encoded []byte) {
	for _, v := range values {
		encoded = binary.AppendUvarint(encoded, uint64(v))
	}
	return encoded
}

func TestASmallSplitCannotTakeMuchMemory(t *testing.T) {
	const size, repeats = 60_000, 60_000
	outline := slices.Concat(numbers(size), make([]byte, size), numbers(outlineField))
	for name, split := range map[string][]byte{
		"repeats":     slices.Concat(numbers(1, 2*repeats, 2*len(outline)), bytes.Repeat([]byte{1}, repeats-1), outline),
		"many values": numbers(2, 2*MaxBatchBytes, 2*MaxBatchBytes),
		"long value":  numbers(1, 2, 2*MaxBatchBytes),
		"many fields": numbers(MaxBatchBytes),
	} {
		stored := fastEncoders.get().EncodeAll(split, numbers(len(split)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := expand(nil, stored, flagSplit, MaxBatchBytes)
		if runtime.ReadMemStats(&after); !errors.Is(err, ErrMalformed) || after.TotalAlloc-before.TotalAlloc > 5*MaxBatchBytes {
			t.Errorf("%s took %d bytes, and gave %v", name, after.TotalAlloc-before.TotalAlloc, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	m, between := newMaker(14), []byte{0xff}
	for _, s := range shapes {
		f.Add(bytes.Join(payloadsOf(m.shaped(2, s)), between))
	}
	f.Add(bytes.Join(payloadsOf(m.typical(20, func() []byte { return fmt.Append(nil, m.IntN(1e4), ",x") })), between))
	f.Fuzz(func(t *testing.T, data []byte) { checkSplit(t, bytes.Split(data, between)...) })
}

// FuzzOpen seldom gets a changed frame past Zstandard, so this starts behind it.
func FuzzJoin(f *testing.F) {
	const most = 4096
	for _, row := range []string{"%d,x", `{"a":%d}`, "\x01%d"} {
		var payloads []byte
		for i := range 20 {
			payloads = fmt.Appendf(payloads, row, 100+i%18)
		}
		split, _ := new(splitter).run(payloads, slices.Repeat([]uint64{uint64(len(payloads) / 20)}, 20))
		f.Add(split)
	}
	f.Fuzz(func(t *testing.T, split []byte) {
		var j joiner
		if j.read(split); len(j.spans) > len(split) || cap(j.spans) > 2*len(split) || len(j.bytes) > len(split) {
			t.Fatalf("%d bytes made room for %d values", len(split), cap(j.spans))
		}
		if payloads, err := Join(make([]byte, 0, most), split); err == nil && cap(payloads) != most {
			t.Fatalf("the payloads grew to %d bytes", cap(payloads))
		}
	})
}

func TestBriskSplitsOnlyPayloadsThatShareAnOutline(t *testing.T) {
	size := func(effort Effort, records []Record) int { return len(packed(t, NewestLevel, effort, records).Data) }
	wallets := newMaker(5).walletsBatch(700)
	if brisk, thorough := size(Brisk, wallets), size(Thorough, wallets); brisk != thorough {
		t.Errorf("a wallet's batch takes %d bytes, where it could take %d", brisk, thorough)
	}
	for _, s := range shapes {
		records := newMaker(6).shaped(300, s)
		checkRoundTrip(t, NewestLevel, Brisk, records)
		if brisk, quick := size(Brisk, records), size(Quick, records); brisk > quick || s.name == "reordered" && brisk != quick {
			t.Errorf("%s takes %d bytes, and %d the quick way", s.name, brisk, quick)
		}
	}
}

func TestEffortFallsAsCommitsQuickenAndBatchesQueue(t *testing.T) {
	for _, c := range []struct {
		bytes, others int
		delay         time.Duration
		want          Effort
	}{
		{64 << 10, 0, 60 * time.Millisecond, Thorough},
		{256 << 10, 0, 20 * time.Millisecond, Brisk}, // the peak
		{256 << 10, 1, 20 * time.Millisecond, Brisk},
		{256 << 10, 8, 20 * time.Millisecond, Quick},
		{256 << 10, 0, 3 * time.Millisecond, Quick},
		{1 << 10, 0, time.Second, Quick},
	} {
		if got := EffortFor(c.bytes, c.others, c.delay); got != c.want {
			t.Errorf("%+v gets effort %d", c, got)
		}
	}
}
