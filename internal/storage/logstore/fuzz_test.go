package logstore

import (
	"bytes"
	"errors"
	"math"
	"testing"
)

// The fuzzer cannot guess a checksum, so this one takes the frame's fields too.
func FuzzFrame(f *testing.F) {
	f.Add(byte(0), uint64(1), uint64(2), uint64(3), []byte("data"), uint16(0), byte(1))
	f.Add(byte(5), uint64(math.MaxUint64), uint64(0), uint64(1<<40), []byte{}, uint16(13), byte(0x80))
	f.Fuzz(func(t *testing.T, kind byte, a, b, c uint64, data []byte, at uint16, mask byte) {
		const s, offset = seed(7), 1000
		if raw, ok := parseFrame(data, s, offset); ok && raw.end <= offset {
			t.Fatalf("a frame ends at %d, before it starts", raw.end)
		}

		want := frame{kind: kindEntry + frameKind(kind%6), synced: int64(at) % offset, data: data}
		fields, _ := want.numbers()
		*fields[0], *fields[1], *fields[2] = a, b, c
		p := want.encode(nil, s, offset)
		got, ok := parseFrame(p, s, offset)
		if !ok || !got.intact(s) || !bytes.Equal(got.encode(nil, s, offset), p) || got.mark != want.mark {
			t.Fatalf("%+v came back as %+v", want, got)
		}
		good := func(p []byte, s seed, offset int64) bool {
			f, ok := parseFrame(p, s, offset)
			return ok && f.intact(s)
		}
		if good(p[:int(at)%len(p)], s, offset) || good(p, s+1, offset) || good(p, s, offset+1) {
			t.Fatal("a frame passed though short, or in another place")
		}
		if p[int(at)%len(p)] ^= mask; mask != 0 && good(p, s, offset) {
			t.Fatal("a frame passed with a flipped byte")
		}
	})
}

// FuzzOpen splices bytes into a good folder. Whatever comes of it must open,
// give only entries that were once appended, and take a write.
func FuzzOpen(f *testing.F) {
	original := newFixture(f, 11, 500)
	original.write(20)
	names, err := original.disk.List()
	check(f, err)
	names = append(names, suspectName, unpublishedName, segmentName(99), numberedName(firstPrefix, 3), "log-other")
	for i := range names {
		f.Add(uint8(i), uint16(i*97), bytes.Repeat([]byte{byte(i)}, i*13), i%3 == 0)
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint16, splice []byte, cut bool) {
		d, name := original.disk.Clone(), names[int(which)%len(names)]
		file, err := d.Open(name)
		if err != nil {
			file, err = d.Create(name)
		}
		check(t, err)
		offset := int64(at % 1024)
		_, err = file.WriteAt(splice, offset)
		check(t, err)
		if cut {
			check(t, file.Truncate(offset+int64(len(splice))))
		}

		l, found := mustOpen(t, d, original.options)
		if err := l.Scrub(new(uint64), math.MaxInt); errors.Is(err, ErrUnrepairable) {
			l, found = mustOpen(t, d, original.options)
		}
		check(t, l.Scrub(new(uint64), math.MaxInt))
		if found.Suspect == "" {
			for _, mark := range l.Damaged() {
				check(t, l.Repair(original.model.entry(mark.Index)))
			}
			check(t, original.model.differs(l))
		}
		for index := l.Base().Index + 1; index <= l.Last().Index; index++ {
			if entries, err := l.Entries(index, index+1, 0); err == nil && !everAppended(original.history, entries[0].GetData()) {
				t.Fatalf("entry %d was never appended", index)
			}
		}

		e, mark := batchAfter(l.Last(), 100, 1, nil)
		check(t, errors.Join(l.Append(entriesOf(e), found.State), l.Close()))
		if l, _ = mustOpen(t, d, original.options); l.Last() != mark {
			t.Fatalf("the log ends at %v, want %v", l.Last(), mark)
		}
	})
}

func everAppended(history []model, data []byte) bool {
	for _, m := range history {
		for _, e := range m.entries {
			if bytes.Equal(e.GetData(), data) {
				return true
			}
		}
	}
	return false
}
