package outbox

import (
	"os"
	"slices"
	"testing"
)

func TestASampleOfTheLastReportsStillReads(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("../test/formats/testdata/v6/outbox-reported")); err != nil {
		t.Fatal(err)
	}
	s, err := openSources(dir, 9, 20)
	if err != nil {
		t.Fatal(err)
	}
	defer s.file.Close()
	if s.present != (lastReport{9, 1_800_000_001_000_000, 20}) || !slices.Equal(s.former, []lastReport{{7, 1_800_000_000_000_000, 12}}) {
		t.Errorf("it holds %+v and %+v", s.present, s.former)
	}
}
