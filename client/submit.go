package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// submit gives writes to the first validator that can be reached, as an ordered request unless
// order is nil. They may commit only in the call's epoch. It always returns one result for each,
// and the epoch of the answer; the error is an *EpochError.
func (c *Client) submit(ctx context.Context, turns iter.Seq[turn], call uint64, order *api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	for turn := range turns {
		err = c.data.attempt(ctx, turn, func(ctx context.Context, t Transport) (err error) {
			if len(writes) == 1 && len(writes[0].Payload) >= endpoint.LargeWrite {
				go c.allowForUpload(ctx, t, wireSize(writes[0].Payload))
			}
			results, epoch, err = c.write(ctx, t, call, order, writes)
			return err
		})
		if isStranger(err) {
			epoch = 0 // that of another log
		}
		var risen *EpochError
		if mismatch := c.checkEpoch(call, epoch); errors.As(mismatch, &risen) && err == nil && epoch == risen.Now {
			return results, epoch, risen
		} else if mismatch != nil {
			err = mismatch
		}
		if err != nil {
			results = slices.Repeat([]api.Result{c.failed(writes, err)}, len(writes))
		}
		if risen != nil {
			return results, epoch, risen
		}
		if why := validatorFault(results, err); why != nil && ctx.Err() == nil {
			turn.Leave(why)
		} else if results[0].Slow {
			turn.Avoid()
		}
		if results[0].Reason != Unreachable {
			break
		}
	}
	return results, epoch, nil
}

// write makes one request, and returns its results if they are a validator's.
func (c *Client) write(ctx context.Context, t Transport, call uint64, order *api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	before := c.newestEpoch()
	if order != nil {
		results, epoch, err = t.WriteOrdered(ctx, *order, writes)
	} else {
		results, epoch, err = t.Write(endpoint.WithEpoch(ctx, call), writes)
	}
	if err == nil {
		err = checkResults(results, len(writes))
	}
	if err == nil && results[0].Reason == api.WrongLog { // as gRPC says it
		return nil, 0, strangerError{results[0].Message}
	}
	outdated := api.ReasonOf(err) == api.WrongEpoch || err == nil && results[0].Reason == api.WrongEpoch
	if settled := err == nil && slices.ContainsFunc(results, settles) || err != nil && permanent(err); epoch == 0 && !settled && !outdated {
		return results, 0, err // which holds in any epoch
	}
	epoch, doubt := c.answeredIn(ctx, t, before, epoch)
	if doubt != nil {
		return nil, epoch, errors.New(doubt.Error()) // whatever kept us from asking, the writes have left
	}
	return results, epoch, err
}

func settles(r api.Result) bool { return r.Outcome == api.Committed || r.Outcome == api.Invalid }

// failed returns the result of each write of a request that failed as a whole.
func (c *Client) failed(writes []api.Write, err error) api.Result {
	result := outcomeOf(err)
	if result.Reason != ProxyLimit || len(writes) == 1 {
		return result
	}
	size := 0
	for i := range writes {
		size += wireSize(writes[i].Payload)
	}
	c.requestLimit.turnedDown(size)
	return result
}

func checkResults(results []api.Result, want int) error {
	if len(results) != want {
		return fmt.Errorf("the answer has %d results for %d writes", len(results), want)
	}
	for i := range results {
		switch results[i].Outcome {
		case api.Committed, api.Refused, api.Invalid:
		default: // an outcome from a later version promises nothing
			results[i].Outcome = api.Unknown
		}
	}
	return nil
}

// validatorFault returns the first failure that another validator might not
// have. Being over capacity or over a share is the same everywhere, but a
// request that is refused as a whole has met one of the validator's own limits.
func validatorFault(results []api.Result, whole error) error {
	if whole != nil && results[0].Outcome == api.Refused {
		return whole
	}
	for i := range results {
		r := &results[i]
		if r.Outcome == api.Unknown || r.Outcome == api.Refused && r.Reason.HTTPStatus() != http.StatusTooManyRequests {
			return &api.Error{Reason: r.Reason, Message: r.Message}
		}
	}
	return nil
}
