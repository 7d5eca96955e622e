package folder

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// ErrBarsFuture refuses a salvage that would have to stop gateways for long.
var ErrBarsFuture = errors.New("the backup has lost IDs that were dated ahead")

// longestBar is how long a salvage may stop new writes at a stretch, unless its operator accepts more.
const longestBar = 10 * time.Minute

// weighBars deals with the long stretches of the future that a gap bars. It keeps them, takes them out of
// the gap and returns them, or refuses, as the options say.
func weighBars(gap *ids.Gap, o RestoreOptions) (unbarred timeindex.Spans, err error) {
	if o.AcceptTooOld {
		return nil, nil
	}
	now := o.Now.UnixMilli()
	if gap.LatestID-now > longestBar.Milliseconds() {
		unbarred, gap.LatestID = timeindex.Spans{now, gap.LatestID}, now
	}
	var later timeindex.Spans
	for span := range slices.Chunk(gap.Later, 2) {
		if from, last := max(span[0], now), span[1]; last-from > longestBar.Milliseconds() {
			unbarred, span = append(unbarred, from, last), []int64{span[0], from, last, last}
		}
		later = append(later, span...)
	}
	if gap.Later = later; len(unbarred) > 0 && !o.AcceptDoubles {
		return nil, fmt.Errorf("%w, at positions %d to %d, and to bar them would refuse all new writes from %s through %s, and in %d more such spans",
			ErrBarsFuture, gap.First, gap.Last, api.FormatTime(time.UnixMilli(unbarred[0])), api.FormatTime(time.UnixMilli(unbarred[1])), len(unbarred)/2-1)
	}
	return unbarred, nil
}
