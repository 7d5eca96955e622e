package figure

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

type spy struct {
	testing.TB
	failures int
}

func (s *spy) Errorf(string, ...any) { s.failures++ }

func TestARealLimitBindsOnlyOnAQuietHost(t *testing.T) {
	rowsDir = t.TempDir()
	for quiet, want := range map[bool]int{false: 2, true: 4} {
		QuietHost = quiet
		s := &spy{TB: t}
		AtLeast(s, "share", math.NaN(), 0.5)
		AtMost(s, "count", 2, 1)
		AtMost(s, "count", 1, 1)
		RealAtLeast(s, "rate", 1234.56, 2000)
		RealAtMost(s, "wait", 1500*time.Millisecond, time.Second)
		if s.failures != want {
			t.Errorf("with QuietHost %t, %d limits failed, want %d", quiet, s.failures, want)
		}
	}
	rows, err := os.ReadFile(filepath.Join(rowsDir, "real"))
	last := "| " + t.Name() + " | wait | 1.5s **missed** | at most 1s |\n"
	if err != nil || string(rows[len(rows)-len(last):]) != last {
		t.Errorf("the rows are %s, %v", rows, err)
	}
}
