package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// poll repeats a step until it succeeds, or fails in a way that waiting cannot mend. waiting gets the text of each failure.
func poll(ctx context.Context, waiting *atomic.Value, step func() error) error {
	var last error
	for {
		err := step()
		if err == nil || !WorthWaitingFor(err) && ctx.Err() == nil {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
			waiting.Store(err.Error())
		}
		if !pause.For(ctx, pollEvery) {
			return fmt.Errorf("stopped waiting: %w (%w)", last, context.Cause(ctx))
		}
	}
}

// Await asks for the overview until it passes a check, or ctx ends.
func Await(ctx context.Context, cfg client.Config, progress io.Writer, check func(*Overview) error) (overview *Overview, err error) {
	var waiting atomic.Value
	waiting.Store("asking the validators")
	defer Progress(progress, func() string { return "waiting: " + waiting.Load().(string) })()
	err = poll(ctx, &waiting, func() (err error) {
		if overview, err = GatherOverview(ctx, cfg); err != nil {
			return err
		}
		if !overview.Ready {
			return api.Errorf(api.NoLeader, "no validator that answered can take writes")
		}
		return check(overview)
	})
	return overview, err
}

// CheckSpare fails unless commits would go on without all the named validators and regions. With no name, it asks that of any one validator.
func (o *Overview) CheckSpare(names []string) error {
	var stopping []string
	for _, name := range names {
		if slices.ContainsFunc(o.Validators, func(v api.PeerStatus) bool { return v.Name == name }) {
			stopping = append(stopping, name)
		} else if members := o.InRegion(name); name != "" && len(members) > 0 {
			stopping = append(stopping, members...)
		} else {
			return Usagef("no validator or region is named %q", name)
		}
	}
	switch {
	case len(names) == 0 && !o.SparesAny():
		return api.Errorf(api.CatchingUp, "not every voter can be spared: %s", o.shortfall())
	case !o.Spares(stopping...):
		return api.Errorf(api.CatchingUp, "%s cannot be spared: %s", strings.Join(names, ", "), o.shortfall())
	}
	return nil
}
