package blocking

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func TestCallsWorkWhileTheCollectorRuns(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for range 20 {
		go runtime.GC()
		Sleep(time.Millisecond)
		if err := Fdatasync(int(f.Fd())); err != nil {
			t.Fatal(err)
		}
	}
	if err := Fdatasync(-1); !errors.Is(err, syscall.EBADF) {
		t.Fatalf("a sync of no file gave %v", err)
	}
}
