package timeindex

import (
	"flag"
	"math"
	"os"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

var writeSample = flag.Bool("write-sample", false, "save the sample of thin writers, if there is none")

// The sample is a part whose first quarter has thin writers, with its file of gateways.
const (
	sampleFolder                = "../../../test/formats/testdata/v7/times-thin"
	sampleBlock, sampleQuarter  = 256, sampleBlock * sampleBlock / quarters
	sampleMany, sampleRareWrite = 40, 1000
)

// sampleLog has many gateways in turn through its first quarter, and then only the first. One more writes once.
func sampleLog() (log *oneBatch, gateways []uint32) {
	log = &oneBatch{}
	log.First, log.Count, log.StoredBytes = 1, sampleBlock*sampleBlock, 100*sampleBlock*sampleBlock
	for position := uint32(1); position <= log.Count; position++ {
		head := headAt(60_000)
		if head.Gateway = 1; position == sampleRareWrite {
			head.Gateway = sampleMany + 1
		} else if position <= sampleQuarter {
			head.Gateway += position % sampleMany
		}
		log.Heads, gateways = append(log.Heads, head), append(gateways, head.Gateway)
	}
	return log, gateways
}

func openSample(t *testing.T, path string, log Log) *Index {
	folder, err := disk.OpenDir(path)
	must(t, err)
	t.Cleanup(func() { must(t, folder.Close()) })
	return New(folder, log, sampleBlock)
}

func TestASampleOfThinWritersAndTheirGatewaysStillSparesTheLog(t *testing.T) {
	log, gateways := sampleLog()
	last, path := uint64(len(gateways)), t.TempDir()
	if *writeSample {
		made := t.TempDir()
		x := openSample(t, made, log)
		_, err := x.Fill(1, last, math.MaxInt)
		must(t, err)
		invert(t, x, 1, last)
		must(t, os.CopyFS(sampleFolder, os.DirFS(made)))
	}
	must(t, os.CopyFS(path, os.DirFS(sampleFolder)))
	log.read = 0
	x, lasts := openSample(t, path, log), map[uint32]uint64{}
	_, err := x.Summarize(1, sampleQuarter, math.MaxInt, func(gateway uint32, position uint64) { lasts[gateway] = position })
	if must(t, err); !x.load(0).thin[0] || len(lasts) != sampleMany+1 {
		t.Fatalf("the thin quarters are %v, and the first has the writers %v", x.load(0).thin, lasts)
	}
	for i, gateway := range gateways[:sampleQuarter] {
		if told := lasts[gateway]; told <= uint64(i) || gateways[told-1] != gateway {
			t.Fatalf("gateway %d wrote at %d, and is said to end at %d", gateway, i+1, told)
		}
	}
	if positions := search(t, x, gateways, 1, sampleMany+1); positions != sampleBlock || x.Missed() || log.read > 2 {
		t.Errorf("a search visits %d positions, and %d records were read", positions, log.read)
	}
}
