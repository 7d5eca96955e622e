//go:build extras

package faults

import (
	"flag"
	"log"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
)

// coresPerTest is enough for nine validators and their load, with room to spare.
const coresPerTest = 6

var full = flag.Bool("full", false, "run the long tests at their whole size, and hold them to their limits in real time")

func TestMain(m *testing.M) {
	// This is only a default: the command line is parsed after it.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/coresPerTest, 1))); err != nil {
		log.Fatal(err)
	}
	flag.Parse()
	figure.QuietHost = figure.QuietHost || *full
	os.Exit(clustertest.Main(m))
}

// size picks how much of something a test does.
func size[N any](quick, whole N) N {
	if *full {
		return whole
	}
	return quick
}
