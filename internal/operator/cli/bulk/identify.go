package bulk

import (
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Identify learns the job's log. It bears with silence for the job's Patience, since a proxy may
// have passed the question to a paused validator. A wrong address shows at once.
func (j *Job) Identify(ctx context.Context, c *client.Client) (api.Info, error) {
	if j.Patience == 0 {
		return c.Identity(ctx)
	}
	began := time.Now()
	patient, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	info, err := c.Identity(patient)
	for errors.Is(err, context.DeadlineExceeded) && patient.Err() == nil {
		info, err = c.Identity(patient)
	}
	j.waited = time.Since(began)
	return info, err
}
