package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/protocol/state"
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
	return result, attempts.conclude(err)
}

// attempts is what has become of a command so far.
type attempts struct {
	mu      sync.Mutex
	last    error
	inDoubt bool
	// tookEffect is any answer that said so.
	tookEffect error
}

func (a *attempts) failed(err error) {
	answer, answered := errors.AsType[*api.Error](err)
	refused := errors.Is(err, client.ErrUnreachable) || answered && reasonCode(answer.Reason) == ExitTryLater
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last, a.inDoubt = err, a.inDoubt || !refused
	if state.TookEffect(err) {
		a.tookEffect = err
	}
}

// conclude takes the last attempt's error.
func (a *attempts) conclude(err error) error {
	switch {
	case err == nil || !a.inDoubt || !WorthWaitingFor(err):
		return err
	case a.tookEffect != nil:
		return WithCode(ExitUnknown, fmt.Errorf("%w\nRepeating it is harmless", a.tookEffect))
	}
	return WithCode(ExitUnknown, fmt.Errorf("%w\nThe command may still take effect. Repeating it is harmless", err))
}

func (a *attempts) describe() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		return "waiting for the cluster to commit the command"
	}
	return "still trying: " + a.last.Error()
}
