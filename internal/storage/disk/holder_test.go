package disk

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestAFolderWithoutLocksHasOneHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		first, err := Hold(folder)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Hold(folder); !errors.Is(err, ErrLocked) || first.Check() != nil {
			t.Errorf("beside a running holder a second got %v, and the first %v", err, first.Check())
		}
		first.stop() // as if its host were paused
		first.beating.Wait()
		second, err := Hold(folder)
		if err != nil || first.Check() == nil {
			t.Errorf("beside a paused holder a second got %v, and the first %v", err, first.Check())
		}
		if err := errors.Join(first.Release(), second.Check(), second.Release()); err != nil {
			t.Error(err)
		}
	})
}

func TestADisplacedWriterOfASharedFolderReplacesAndRemovesNothing(t *testing.T) {
	d, err := OpenDirBesideReaders(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.holder, err = Hold(d.path)
	if err := errors.Join(err, WriteChecked(d, "label", []byte("the successor's")), d.holder.Release()); err != nil {
		t.Fatal(err)
	}
	if WriteChecked(d, "label", []byte("stale")) == nil || d.Remove("label") == nil {
		t.Error("it was not told")
	}
	if data, err := ReadChecked(d, "label"); !slices.Equal(data, []byte("the successor's")) {
		t.Errorf("the file holds %q, with %v", data, err)
	}
}
