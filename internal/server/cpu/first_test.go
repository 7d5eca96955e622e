package cpu

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
)

// The gauge would take the time to build them for slow cores, and a load that begins from nothing would be refused.
func TestTheFirstCheckBuildsNoSharedTables(t *testing.T) {
	const fresh = "WEIR_TEST_FRESH"
	if os.Getenv(fresh) == "" { // a process builds them once
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), fresh+"=1")
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	c := open(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run(t, c, 1)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Errorf("it allocated %d KiB", (after.TotalAlloc-before.TotalAlloc)>>10)
	}
}
