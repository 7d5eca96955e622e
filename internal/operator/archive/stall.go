package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/weirlog/weir/internal/storage/bucket"
)

// Uploads wait for the scrub. So it gives up a read that stands still, and then leaves them some rounds of their own.
const scrubPatience, scrubRest = 30 * time.Second, time.Minute

// stall is the last read that the scrub gave up.
type stall struct {
	location string
	at       time.Time
	err      error
}

// scrubBriefly goes on reporting a stall while it rests from it.
func (r *round) scrubBriefly(ctx context.Context) error {
	if r.stall.location == r.setting.Location && time.Since(r.stall.at) < scrubRest {
		return r.stall.err
	}
	patient := r.Bucket
	r.Bucket = impatient{patient}
	err := r.scrub(ctx)
	if r.Bucket = patient; errors.Is(err, bucket.ErrStalled) {
		r.stall = stall{r.setting.Location, time.Now(), err}
	}
	return err
}

type impatient struct{ bucket.Bucket }

func (b impatient) Get(ctx context.Context, name string, w io.Writer) error {
	return bucket.GetWhileMoving(ctx, b.Bucket, name, w, scrubPatience)
}
