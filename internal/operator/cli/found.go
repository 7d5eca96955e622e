package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

const pollEvery = 200 * time.Millisecond

// Found creates the log, and returns once every endpoint can take writes. It
// waits for validators that have not started yet, until ctx ends.
func Found(ctx context.Context, cfg client.Config, settings api.Found, progress io.Writer) (api.Info, error) {
	var waiting atomic.Value
	waiting.Store("asking the validators")
	cfg.OnFailure = func(err error) { waiting.Store(err.Error()) }
	defer Progress(progress, func() string { return "waiting: " + waiting.Load().(string) })()

	if err := poll(ctx, &waiting, func() error { return sendFound(ctx, cfg, settings) }); err != nil {
		return api.Info{}, err
	}
	var info api.Info
	err := poll(ctx, &waiting, func() (err error) {
		info, err = allReady(ctx, cfg)
		return err
	})
	if err != nil {
		return info, fmt.Errorf("the log is founded, but not every validator is ready: %w", err)
	}
	return info, nil
}

// sendFound sends the command to a validator that holds a log, where it changes nothing. Only
// if nothing speaks of a log does it go to the one whose name sorts first, which founds one.
func sendFound(ctx context.Context, cfg client.Config, settings api.Found) error {
	var first Answer[api.Info]
	for _, answer := range Survey(ctx, cfg, (*client.Client).Info) {
		if answer.Err != nil {
			return answer.Err
		}
		holds, firstHolds := answer.Value.LogID != api.LogID{}, first.Value.LogID != api.LogID{}
		if first.Endpoint == "" || !firstHolds && (holds || answer.Value.Validator < first.Value.Validator) {
			first = answer
		}
	}
	if cfg.LogID != (api.LogID{}) && first.Value.LogID == (api.LogID{}) {
		return Usagef("the profile names log %s, and no validator holds it; look for their data folders, or restore a backup. "+
			"To found another log in its place, take log_id out of the profile", cfg.LogID)
	}
	if bytes := settings.Bound.MaxBacklogBytes; bytes > 0 && first.Value.LogID == (api.LogID{}) {
		if err := checkRoomToFound(Survey(ctx, cfg, (*client.Client).Status), bytes); err != nil {
			return err
		}
	}
	// A validator with no log cannot call a token wrong, since a log that it has yet to join might know it.
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	denied := WithCode(ExitDenied, fmt.Errorf("%s does not know this token; found the log with the profile that `weir init` wrote", first.Value.Validator))
	report := cfg.OnFailure
	cfg.OnFailure = func(err error) {
		if cause, ok := errors.AsType[*api.Error](err); ok && cause.Field == api.FieldToken && first.Value.LogID == (api.LogID{}) {
			giveUp(denied)
		}
		report(err)
	}
	_, err := askOne(ctx, cfg, first.Endpoint, func(c *client.Client, ctx context.Context) (api.CommandResult, error) {
		return c.Admin(ctx, api.Command{Found: &settings})
	})
	if errors.Is(context.Cause(ctx), denied) {
		return denied
	}
	if errors.Is(err, endpoint.ErrNoValidator) { // the proxy may have passed the command on
		return InDoubt(err)
	}
	return err
}

func allReady(ctx context.Context, cfg client.Config) (info api.Info, err error) {
	var behind []string
	for _, answer := range Survey(ctx, cfg, (*client.Client).Status) {
		switch status := answer.Value; {
		case answer.Err != nil:
			behind = append(behind, answer.Err.Error())
		case !status.Ready:
			behind = append(behind, fmt.Sprintf("%s is %s", status.Validator, status.Phase))
		case info.LogID != api.LogID{} && info.LogID != status.LogID:
			return info, Usagef("%s holds log %s, but %s holds log %s", info.Validator, info.LogID, answer.Endpoint, status.LogID)
		default:
			info = status.Info
		}
	}
	if len(behind) > 0 {
		return info, errors.New(strings.Join(behind, "; "))
	}
	return info, nil
}
