package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Command carries out a command, and says what it is waiting for if that takes
// long. If it fails after any attempt that may have taken effect, the exit code
// is ExitUnknown, whatever the last validator answered.
func Command(ctx context.Context, cfg client.Config, command api.Command, progress io.Writer) (api.CommandResult, error) {
	var attempts attempts
	also := cfg.OnFailure
	cfg.OnFailure = func(err error) {
		if attempts.failed(err); also != nil {
			also(err)
		}
	}
	c, err := client.New(cfg)
	if err != nil {
		return api.CommandResult{}, Usage(err)
	}
	defer c.Close()
	defer Progress(progress, attempts.describe)()

	result, err := c.Admin(ctx, command)
	if err != nil && attempts.inDoubt && WorthWaitingFor(err) {
		err = WithCode(ExitUnknown, fmt.Errorf("%w\nThe command may still take effect. Repeating it is harmless", err))
	}
	return result, err
}

// attempts is what has become of a command so far.
type attempts struct {
	mu      sync.Mutex
	last    error
	inDoubt bool
}

func (a *attempts) failed(err error) {
	answer, answered := errors.AsType[*api.Error](err)
	refused := errors.Is(err, client.ErrUnreachable) || answered && reasonCode(answer.Reason) == ExitTryLater
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last, a.inDoubt = err, a.inDoubt || !refused
}

func (a *attempts) describe() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		return "waiting for the cluster to commit the command"
	}
	return "still trying: " + a.last.Error()
}
