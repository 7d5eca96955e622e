package bulk

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// tooLarge reports whether an entry was left out because a proxy would not take it even alone.
func tooLarge(e *client.Entry) bool {
	return e.SkipIfTooLarge && e.Result.Reason == client.ProxyLimit
}

// writePastTooLarge is Write, but a line that is too large neither holds up the rest nor fails the call.
func (j *Job) writePastTooLarge(ctx context.Context, entries []*client.Entry) error {
	for _, e := range entries {
		e.SkipIfTooLarge = true
	}
	err := j.Gateway.Write(ctx, entries...)
	if failure, ok := errors.AsType[*client.WriteError](err); !ok || failure.Err != nil {
		return err
	}
	for _, e := range entries {
		if !e.Committed() && !tooLarge(e) {
			return &client.WriteError{ID: e.ID, Result: e.Result}
		}
	}
	return nil
}

// tooLargeError is for a job that has met no other failure.
func (j *Job) tooLargeError(s Summary) error {
	return cli.WithCode(cli.ExitUnknown, fmt.Errorf("%s: %s, from line %d on, may not have committed (%s): a proxy found that too large.\n"+
		"Raise the proxy's limit on a request's size, or name a validator with --endpoint",
		j.InputName, cli.Count(s.TooLarge, "line"), s.firstTooLarge, client.ProxyLimit))
}
