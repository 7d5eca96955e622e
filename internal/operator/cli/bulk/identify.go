package bulk

import (
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Identify learns the job's log. It waits out an election or a paused validator for the job's Patience. A wrong address shows at once.
func (j *Job) Identify(ctx context.Context, c *client.Client) (api.Info, error) {
	if j.Patience == 0 {
		return c.Identity(ctx)
	}
	began := time.Now()
	patient, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	info, err := c.Identity(patient)
	for cli.MayPass(err) && (errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrUnreachable)) && patient.Err() == nil {
		earlier := err
		if info, err = c.Identity(patient); err != nil && patient.Err() != nil && ctx.Err() == nil {
			err = earlier // which says more than the deadline
		}
	}
	j.waited = time.Since(began)
	return info, err
}
