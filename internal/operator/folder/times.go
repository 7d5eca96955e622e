package folder

import (
	"context"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

const timesStepBytes = 64 << 20

// IndexTimes brings a backup's index of times up to the end of its log. It leaves out
// what it cannot read or store, since that only makes a read by time slower.
func (f *Folder) IndexTimes(ctx context.Context, progress *Progress) {
	log := batches.New(f.Log, batches.DefaultCacheBytes)
	log.SetReadable(f.Log.Last().Index)
	index := timeindex.New(f.dir, log, timeindex.DefaultBlock)
	first, last := f.Log.Base().Position+1, f.Log.Last().Position
	for next := first; next+index.Block() <= last+1 && ctx.Err() == nil; {
		progress.Set("indexing times", next, last)
		next, _ = index.Fill(next, last, timesStepBytes)
	}
	_, _ = index.Save(last), index.Prune(first)
}
