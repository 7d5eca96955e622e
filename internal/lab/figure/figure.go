// Package figure holds what tests measure to its limits, and records it for the
// table that scripts/benchmarks keeps in test/benchmarks.md.
package figure

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

// rowsDir gathers the table's rows, in a file for each clock. Only the scripts for a quiet machine name one.
var rowsDir = os.Getenv("WEIR_FIGURES")

// QuietHost says that real time measures Weir, and not the machine.
var QuietHost = rowsDir != ""

type clock string

const (
	simulated clock = "simulated"
	realTime  clock = "real"
)

// Number is a count, a rate, a share or a duration.
type Number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// AtLeast is for a figure of simulated time, which is the same on every machine.
func AtLeast[N Number](t testing.TB, what string, got, least N) {
	t.Helper()
	judge(t, what, got, "at least", least, got >= least, simulated)
}

// AtMost is like AtLeast.
func AtMost[N Number](t testing.TB, what string, got, most N) {
	t.Helper()
	judge(t, what, got, "at most", most, got <= most, simulated)
}

// RealAtLeast is for a figure that a slow or busy machine can spoil. It fails the
// test only on a QuietHost. Give the same limit a test in the simulation too.
func RealAtLeast[N Number](t testing.TB, what string, got, least N) {
	t.Helper()
	judge(t, what, got, "at least", least, got >= least, realTime)
}

// RealAtMost is like RealAtLeast.
func RealAtMost[N Number](t testing.TB, what string, got, most N) {
	t.Helper()
	judge(t, what, got, "at most", most, got <= most, realTime)
}

func judge(t testing.TB, what string, got any, side string, limit any, held bool, by clock) {
	t.Helper()
	tell, suffix := t.Logf, ""
	if !held {
		if suffix = " **missed**"; by == simulated || QuietHost {
			tell = t.Errorf
		}
	}
	tell("%s: %v, want %s %v", what, got, side, limit)
	if rowsDir == "" {
		return
	}
	file, err := os.OpenFile(filepath.Join(rowsDir, string(by)), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		_, err = fmt.Fprintf(file, "| %s | %s | %s%s | %s %s |\n", t.Name(), what, brief(got), suffix, side, brief(limit))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		t.Error(err)
	}
}

// brief drops the digits that would only add noise to a diff.
func brief(figure any) string {
	switch n := figure.(type) {
	case time.Duration:
		return n.Round(time.Millisecond).String()
	case float64:
		if n >= 1000 {
			return strconv.FormatFloat(n, 'f', 0, 64)
		}
		return strconv.FormatFloat(n, 'g', 4, 64)
	}
	return fmt.Sprint(figure)
}
