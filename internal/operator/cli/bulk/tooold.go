package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

// runPrefix is how many bytes the IDs of one run share.
const runPrefix = 8

// errTooOld ends a job that has done all that it can, so that a rerun would add nothing.
var errTooOld = errors.New("the log has forgotten IDs that old")

func tooOld(e *client.Entry) bool { return e.Result.Reason == api.TooOld }

// forgotten reports whether an entry may have committed too long ago for the log to say.
func forgotten(e *client.Entry) bool { return tooOld(e) && e.MayHaveCommitted() }

// callPastTooOld is call, but goes on past the lines whose IDs the log may have forgotten. A run's
// IDs date from its start, so that happens to a late rerun, and to a pipe that lasts for long.
// Those lines that may have committed keep their result.
func (j *Job) callPastTooOld(ctx context.Context, entries []*client.Entry) error {
	sentBefore := map[*client.Entry]bool{}
	for _, e := range entries {
		if j.run != nil && !e.NeverSent {
			sentBefore[e] = true
		}
	}
	defer keepInDoubt(sentBefore)
	for {
		err := j.call(ctx, entries)
		if !client.HasReason(err, api.TooOld) {
			return err
		}
		if j.run != nil {
			if err := j.renew(ctx, entries, sentBefore); err != nil {
				return err
			}
		}
		if j.Ordered && slices.ContainsFunc(entries, forgotten) { // it may be missing, so none may follow it
			return cli.WithCode(cli.ExitUnknown, err)
		}
		entries = slices.DeleteFunc(slices.Clone(entries), func(e *client.Entry) bool { return e.Committed() || forgotten(e) || tooLarge(e) })
		if len(entries) == 0 {
			return nil
		}
		if slices.ContainsFunc(entries, tooOld) { // the ID is the user's, who must choose another
			return err
		}
	}
}

// keepInDoubt is for lines that an earlier run may have renewed. What rules out their first IDs says nothing of that.
func keepInDoubt(lines map[*client.Entry]bool) {
	for e := range lines {
		if e.Result.Outcome == api.Refused || tooOld(e) && !e.MayHaveCommitted() {
			e.Result.Outcome, e.InDoubt = api.Unknown, true
		}
	}
}

// renew gives other IDs to the lines that cannot commit under their own. A line's own ID is always
// tried first or shown to be too old, so a rerun comes here too, and finds what this run has written.
func (j *Job) renew(ctx context.Context, entries []*client.Entry, sentBefore map[*client.Entry]bool) error {
	// An ordered call stops at the first. None of the run's later IDs has committed, so the
	// ID that the log has forgotten is another writer's, and lies above them all.
	var covered []byte
	for _, e := range entries {
		renewed := client.Entry{
			ID: client.RenewedID(e.ID), Payload: e.Payload, NeverSent: !sentBefore[e],
			Result: api.Result{Outcome: api.Refused, Reason: client.Paused}, // if the job ends before it is sent
		}
		switch {
		case e.Committed(), e.ID.Version() != 7:
		case !e.MayHaveCommitted() && (tooOld(e) || j.Ordered && bytes.Equal(e.ID[:runPrefix], covered)):
			covered = slices.Clone(e.ID[:runPrefix])
			*e = renewed
		case tooOld(e):
			if err := j.lookUp(ctx, renewed.ID); err == nil {
				*e = renewed
				e.NeverSent, sentBefore[e] = false, true
			} else if !client.HasReason(err, api.NotFound) {
				return err
			}
			j.lookedUp.Add(1)
		}
	}
	return nil
}

// lookUp bears with an outage until the job gives up.
func (j *Job) lookUp(ctx context.Context, id api.ID) error {
	for {
		_, err := j.Gateway.Lookup(ctx, id)
		if err == nil || j.Patience == 0 || !cli.WorthWaitingFor(err) {
			return err
		}
		if !pause.For(ctx, time.Second) {
			return fmt.Errorf("%w (%w)", err, context.Cause(ctx))
		}
	}
}

// tooOldError is for a job that has met no other failure.
func (j *Job) tooOldError(s Summary) error {
	return cli.WithCode(cli.ExitUnknown, fmt.Errorf("%s: %s, from line %d on, may have committed long ago, and were not written now: %w.\n"+
		"Look for them with `weir read --backup DIR`; --json gives their IDs", j.InputName, cli.Count(s.TooOld, "line"), s.firstTooOld, errTooOld))
}
