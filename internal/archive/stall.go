package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/weirlog/weir/internal/storage/bucket"
)

// Uploads wait for the scrub, and for the reading before a trim. So those give up a read that stands still, and then leave the uploads some rounds of their own.
const scrubPatience, scrubRest = 30 * time.Second, time.Minute

// stall is the last read that was given up.
type stall struct {
	location string
	at       time.Time
	err      error
}

func (r *round) restsFromStall() bool {
	return r.stall.location == r.setting.Location && time.Since(r.stall.at) < scrubRest
}

func (r *round) noteStall(err error) {
	if errors.Is(err, bucket.ErrStalled) {
		r.stall = stall{r.setting.Location, time.Now(), err}
	}
}

// scrubBriefly goes on reporting a stall while it rests from it.
func (r *round) scrubBriefly(ctx context.Context) error {
	if r.restsFromStall() {
		return r.stall.err
	}
	patient := r.Bucket
	r.Bucket = impatient{patient}
	err := r.scrub(ctx)
	r.Bucket = patient
	r.noteStall(err)
	return err
}

type impatient struct{ bucket.Bucket }

func (b impatient) Get(ctx context.Context, name string, w io.Writer) error {
	return bucket.GetWhileMoving(ctx, b.Bucket, name, w, scrubPatience)
}
