package marker

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/storage/record"
)

var somePlace = Place{History{11, 12, 13}, 14, record.Mark{Term: 15, Index: 16}, record.Mark{Term: 17, Index: 18}}

func opened(t *testing.T, cfg *config.Validator) *File {
	t.Helper()
	f, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// holding opens a marker whose file has these words.
func holding(t *testing.T, words ...uint64) *File {
	t.Helper()
	cfg := &config.Validator{Name: "v1", Data: t.TempDir()}
	t.Cleanup(func() { _ = Remove(cfg) })
	path, err := pathOf(cfg)
	contents, encodeErr := binary.Append(nil, binary.NativeEndian, words)
	if err := errors.Join(err, encodeErr, os.WriteFile(path, contents, 0o600)); err != nil {
		t.Fatal(err)
	}
	return opened(t, cfg)
}

func TestEveryReleasesMarkerOpens(t *testing.T) {
	for name, c := range map[string]struct {
		words  []uint64
		place  Place
		lapsed bool
	}{
		"0.5.0":                 {words: []uint64{7, 100, 0}},
		"0.6.0":                 {[]uint64{7, 100, 0, 7, 9, 11, 12, 13, 14, 15, 16, 17, 18}, somePlace, false},
		"0.7.0":                 {[]uint64{7, 100, 0, 7, 0, 11, 12, 13, 14, 15, 16, 17, 18, 0, 0, 0, 50}, somePlace, true},
		"0.6.0, and then 0.5.0": {words: []uint64{7, 100, 0, 5, 9, 11, 12, 13, 14, 15, 16, 17, 18}},
	} {
		f := holding(t, c.words...)
		if f.Match(7, 0, 100) != 7 || !f.Ahead(99) || f.Place() != c.place || f.Lapsed(50) != c.lapsed || f.Lapsed(49) {
			t.Errorf("%s: it has the counter %d, a lease until %d and %+v", name, f.Counter(), f.lapsesAt.Load(), f.Place())
		}
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestADeletedMarkerIsMadeAgain(t *testing.T) {
	f := holding(t, 7, 100, 0)
	inUse := f.Marker
	if deleted, err := f.Keep(); deleted || err != nil {
		t.Fatalf("with its file in place: %v, %v", deleted, err)
	}
	removeErr := Remove(f.cfg)
	if deleted, err := f.Keep(); !deleted || errors.Join(removeErr, err) != nil {
		t.Fatalf("with no file: %v, %v, %v", deleted, removeErr, err)
	}
	inUse.Advance(101)
	if contents, err := os.ReadFile(f.file.Name()); err != nil || binary.NativeEndian.Uint64(contents[8:]) != 101 {
		t.Errorf("a kill would leave %x, %v", contents, err)
	}

	if err := errors.Join(Remove(f.cfg), f.Close()); err != nil {
		t.Fatal(err)
	}
	f = opened(t, f.cfg)
	defer f.Close()
	if f.Match(7, 0, 101) != 7 || !f.Ahead(100) {
		t.Error("a clean stop did not make it again")
	}
}
