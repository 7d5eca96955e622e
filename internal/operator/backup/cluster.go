package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	roundPause = 200 * time.Millisecond
	// maxDoublings bounds how far the timeout grows for pieces that do not arrive in time.
	maxDoublings = 4
)

// errOtherLog reports a cluster that the backup is not of.
var errOtherLog = errors.New("the folder is a backup of another log or epoch")

// silence is the failure of a validator that gave no answer. It names the endpoint.
type silence struct{ error }

func (s silence) Unwrap() error { return s.error }

func isSilence(err error) bool { return errors.As(err, new(silence)) }

// cluster fetches pieces of one epoch of one log. It stays with a validator
// until that fails, and then moves to the next.
type cluster struct {
	Validators

	// logID is zero until the first answer, for a new backup.
	logID api.LogID
	epoch uint64
	// end is that of a whole backup, until a validator has shown that it can go on.
	end *record.Mark

	current int
	// base is where the current validator's log started. It is nil until that
	// validator has shown which log it holds.
	base *wire.Mark

	// A piece has the same size however slow the disks and links are. So if no validator
	// gives one, and one of them was only overdue with it, the timeout for pieces doubles.
	overdue   bool
	doublings int
}

func (c *cluster) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	answer, err := c.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: from})
	return answer.GetEntries(), err
}

func (c *cluster) IDs(ctx context.Context, request []byte) ([]byte, error) {
	answer, err := c.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_IDS, Ids: request})
	return answer.GetIds(), err
}

// fetch tries every validator, and goes on doing so for as long as one gets to
// answer, unless waiting cannot help.
func (c *cluster) fetch(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	for deadline := c.Now().Add(c.Timeout()); ; {
		var failures []error
		c.overdue = false
		for range c.Names() {
			answer, err := c.ask(ctx, request)
			if err == nil || ctx.Err() != nil {
				return answer, ctx.Err()
			}
			if !isSilence(err) {
				err = fmt.Errorf("%s: %w", c.Names()[c.current], err)
			}
			failures = append(failures, err)
			c.current, c.base = (c.current+1)%len(c.Names()), nil
		}
		if c.overdue && c.doublings < maxDoublings {
			c.doublings++
			continue
		}
		if err := final(failures); err != nil {
			return nil, err
		}
		if c.Now().After(deadline) {
			return nil, errors.Join(failures...)
		}
		if err := c.Sleep(ctx, roundPause); err != nil {
			return nil, err
		}
	}
}

// final returns the error to give up with, if every validator in reach has said
// something that will stay true.
func final(failures []error) (verdict error) {
	var best *gapError
	for _, err := range failures {
		gap, isGap := errors.AsType[*gapError](err)
		switch {
		case isGap && (best == nil || gap.Oldest.Index < best.Oldest.Index):
			best = gap
		case isGap || isSilence(err):
		case errors.Is(err, errOtherLog) || client.HasReason(err, api.Unauthorized) || client.HasReason(err, api.Forbidden):
			verdict = err
		default:
			return nil
		}
	}
	if best != nil {
		return best
	}
	return verdict
}

// ask asks the current validator.
func (c *cluster) ask(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	if request.Piece == wire.Fetch_CHECKPOINT || c.base == nil {
		answer, err := c.checkpoint(ctx)
		if err != nil || request.Piece == wire.Fetch_CHECKPOINT {
			return answer, err
		}
	}
	answer, err := c.post(ctx, request)
	if request.Piece != wire.Fetch_ENTRIES {
		return answer, err
	}
	if err == nil && (len(answer.Entries) == 0 || answer.Entries[0].GetIndex() != request.At) {
		return nil, fmt.Errorf("its answer lacks entry %d", request.At)
	}
	if answer.GetError() != "" {
		if _, err := c.checkpoint(ctx); err == nil && c.base.Index >= request.At {
			return nil, &gapError{Next: request.At, Oldest: c.base}
		}
	}
	return answer, err
}

// checkpoint also checks which log the validator holds. It answers only once it is current.
func (c *cluster) checkpoint(ctx context.Context) (*wire.Fetched, error) {
	answer, err := c.post(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	if err != nil {
		return nil, err
	}
	if err := state.CheckFormat(answer.Checkpoint); err != nil {
		return nil, err
	}
	held := answer.Checkpoint.Cluster
	if len(held.GetLogId()) != len(c.logID) || answer.Base == nil || answer.Applied.GetIndex() != answer.Checkpoint.Index {
		return nil, errors.New("its checkpoint does not match its log")
	}
	logID := api.LogID(held.LogId)
	if c.logID == (api.LogID{}) {
		c.logID, c.epoch = logID, held.Epoch
	}
	if logID != c.logID {
		return nil, fmt.Errorf("%w: it is of log %s, but the cluster holds %s; back up into a new folder", errOtherLog, c.logID, logID)
	}
	if c.end != nil && mayFollow(held, c.epoch, *c.end) {
		c.epoch = held.Epoch
	}
	if err := c.checkEpoch(held.Epoch); err != nil {
		return nil, err
	}
	c.base, c.end = answer.Base, nil
	return answer, nil
}

func (c *cluster) checkEpoch(epoch uint64) error {
	if epoch == c.epoch {
		return nil
	}
	return fmt.Errorf("%w: it is of epoch %d, but the cluster is in epoch %d, and a recovery may have given positions to other records; "+
		"keep it, and back up into a new folder", errOtherLog, c.epoch, epoch)
}

// post returns the answer even with an error, if the validator gave that in it.
func (c *cluster) post(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	began, timeout, isPiece := c.Now(), c.Timeout(), request.Piece != wire.Fetch_CHECKPOINT
	if isPiece {
		timeout <<= c.doublings
	}
	answer, epoch, err := c.Fetch(ctx, c.current, request, timeout)
	c.overdue = c.overdue || err != nil && isPiece && c.Now().Sub(began) >= timeout
	if failure, answered := errors.AsType[*api.Error](err); answered {
		return nil, failure
	} else if err != nil {
		return nil, silence{err}
	}
	// Behind a proxy, each answer may be another validator's.
	if epoch != 0 && isPiece {
		if err := c.checkEpoch(epoch); err != nil {
			return nil, err
		}
	}
	if answer.Error != "" {
		return answer, errors.New(answer.Error)
	}
	return answer, nil
}
