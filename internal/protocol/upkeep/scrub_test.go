package upkeep

import (
	"testing"
	"time"
)

const (
	referenceDisk = 11 << 20
	fastDisk      = 500 << 20
	normalLoad    = 250 // writes a tick, which is 6 MB a second
)

func TestTheScrubLapsARetainedLogUnderLoad(t *testing.T) {
	r := newRig(t, fastDisk, 48<<20)
	r.writesPerTick = normalLoad
	r.run(12 * time.Second)
	if r.log.Base().Index == 0 {
		t.Fatal("nothing has been trimmed")
	}
	// Retention takes 4 s to reach the middle of the log.
	middle := (r.log.Base().Index + r.log.Last().Index) / 2
	r.flipBit(middle + 100)
	r.run(4 * time.Second)
	if damaged := r.log.Damaged(); len(damaged) != 1 || damaged[0].Index != middle+100 {
		t.Errorf("entry %d is damaged, and the scrub found %v", middle+100, damaged)
	}
	if age := r.ScrubAge(r.now); age > 4*time.Second {
		t.Errorf("the last full pass ended %v ago", age)
	}
}

func TestTheScrubTakesOnlySpareTime(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.writesPerTick = normalLoad
	const length = 5 * time.Second
	if c := r.run(length); c.logRead == 0 || c.busy > length/3 {
		t.Errorf("at normal load, upkeep cost %+v in %v", c, length)
	}
	for name, s := range map[string]*bool{"in a rush": &r.situation.Rush, "while catching up": &r.situation.Behind} {
		*s = true
		if c := r.run(2 * time.Second); c.logRead != 0 {
			t.Errorf("%s, it read %d bytes", name, c.logRead)
		}
		*s = false
	}
	if age := r.ScrubAge(r.now); age < 4*time.Second {
		t.Errorf("a full pass is said to have ended %v ago", age)
	}
	r.writesPerTick = 0
	r.run(40 * time.Second)
	if age := r.ScrubAge(r.now); age > 25*time.Second {
		t.Errorf("with no writes, the last full pass ended %v ago", age)
	}
}
