//go:build extras

package formats

import (
	"crypto/sha256"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// The sample "times" is a trimmed data folder with an index of times. Its IDs are a minute apart.
const timesSample, timesBlock, timesRecords, timesTrimmed = "times", 16, 300, 100

func createdAt(position int) time.Time { return time.Unix(1_700_000_000+60*int64(position), 0) }

func TestWriteSamplesOfTimes(t *testing.T) {
	if *write == "" {
		t.Skip("it needs -write")
	}
	c := start(t)
	must(t, c.AddGateways(t.Context(), []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}))
	hash := sha256.Sum256([]byte(readToken))
	_, err := c.Admin(t.Context(), api.Command{AddToken: &api.AddToken{Name: "samples", Role: api.RoleRead, SHA256: hash[:]}})
	must(t, err)
	writer := connect(t, c, 0)
	g := gatewayOf(t, writer, keyAt(1))
	for position := 1; position <= timesRecords; position++ {
		id, err := api.DeriveID("order", createdAt(position))
		must(t, err)
		must(t, g.Write(t.Context(), &client.Entry{ID: id}))
	}
	awaitStatus(t, writer, func(api.Status) bool {
		saved, _ := filepath.Glob(filepath.Join(c.DataDir(0), timeindex.FilePrefix+"*0"))
		return len(saved) > 0
	})
	_, err = c.Admin(t.Context(), api.Command{Trim: &api.Through{Position: timesTrimmed}})
	must(t, err)
	saveTrimmedFolder(t, c, filepath.Join("testdata", *write, timesSample))
}

func TestASampleIndexOfTimesStillFindsARange(t *testing.T) {
	for _, set := range setsWith(t, timesSample) {
		dir, err := disk.OpenDir(copyOf(t, set, timesSample))
		must(t, err)
		t.Cleanup(func() { must(t, dir.Close()) })
		f := inspect(t, dir)
		log := batches.New(f.Log, 0)
		log.SetReadable(f.Log.Last().Index)
		next := timeindex.New(dir, log, timesBlock).Next(timesTrimmed+1, timesRecords, &api.Filter{CreatedSince: createdAt(200)}, 0)
		if next != (timeindex.Stretch{From: 193, Through: 208}) {
			t.Errorf("%s: position 200 is looked for in %+v", set, next)
		}
		checkWriters(t, set, dir, log)
		gone, err := timeindex.ParseSummary(f.Snapshot.Checkpoint.TrimmedTimes.GetSummary())
		must(t, err)
		for position, want := range map[int]bool{timesTrimmed: true, timesTrimmed + 1: false} {
			if gone.MayMatch(&api.Filter{CreatedSince: createdAt(position)}, 0) != want {
				t.Errorf("%s: whether position %d may have been trimmed is not %v", set, position, want)
			}
		}
	}
}

// checkWriters has the index gain the writers that an old file lacks. It must then tell them with no read of a whole block.
func checkWriters(t *testing.T, set string, dir disk.FS, log timeindex.Log) {
	const from, through = 7*timesBlock + 1, timesBlock * timesBlock
	if filepath.Base(set) < "v7" {
		_, err := timeindex.New(dir, log, timesBlock).Fill(from, through, math.MaxInt)
		must(t, err)
	}
	var last uint64
	_, err := timeindex.New(dir, log, timesBlock).Summarize(from, through, 0, func(gateway uint32, position uint64) {
		if last = position; gateway != 1 || position%timesBlock != 0 {
			t.Errorf("%s: gateway %d is said to end a block at %d", set, gateway, position)
		}
	})
	if err != nil || last != through {
		t.Errorf("%s: the writers end at %d, with %v", set, last, err)
	}
}
