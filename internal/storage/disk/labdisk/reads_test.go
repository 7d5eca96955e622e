package labdisk

import (
	"testing"
	"time"
)

func TestOnlyColdReadsTakeTheDevicesTime(t *testing.T) {
	const bytes, mibPerSecond, coldRead = 256 << 10, 1, 250 * time.Millisecond
	h := startHost(t)
	f, err := h.Create("file")
	check(t, err)
	_, err = f.WriteAt(make([]byte, bytes), 0)
	check(t, err)
	check(t, f.Sync())
	check(t, f.Close())

	read := func(rate float64) time.Duration {
		h.Set(Condition{MiBPerSecond: rate})
		f, err := h.Open("file")
		check(t, err)
		defer f.Close()
		began := time.Now()
		_, err = f.ReadAt(make([]byte, bytes), 0)
		check(t, err)
		return time.Since(began)
	}
	wantWarm := func(when string) {
		t.Helper()
		if took := read(mibPerSecond / 100.0); took >= 100*coldRead {
			t.Errorf("a read %s took %v", when, took)
		}
	}

	wantWarm("after the write")
	h.stop()
	h.start()
	wantWarm("after a restart")
	h.stop()
	check(t, PowerLoss(h.data, h.journalPath, seeded(1)))
	h.start()
	if took := read(mibPerSecond); took < coldRead {
		t.Errorf("a read after a power loss took %v, want %v", took, coldRead)
	}
	wantWarm("for the second time")
}
