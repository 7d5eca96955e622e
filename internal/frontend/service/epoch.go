package service

import (
	"cmp"
	"context"
	"strconv"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// These are fixed, so that a refusal costs no allocation.
var (
	errWrongEpoch  = hint.Errorf(api.WrongEpoch, hint.Moment, "the log is in another epoch than the one that the request names")
	errUnconfirmed = hint.Errorf(api.CatchingUp, hint.Election, "this validator is in another epoch than the request, and in no cluster that takes writes; ask another")
	errBadEpoch    = &api.Error{Reason: api.Malformed, Field: api.HeaderEpoch, Message: "must be the epoch from " + api.PathInfo}
	errTwoEpochs   = &api.Error{Reason: api.Malformed, Field: api.ParamEpoch, Message: "differs from " + api.HeaderEpoch}
)

// ParseEpoch returns the epoch in an api.HeaderEpoch and an api.ParamEpoch, or zero if both are empty.
func ParseEpoch(header, param []byte) (epoch uint64, _ *api.Error) {
	for _, text := range [...][]byte{header, param} {
		if len(text) == 0 {
			continue
		}
		named, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil || named == 0 {
			return 0, errBadEpoch
		}
		if epoch = cmp.Or(epoch, named); epoch != named {
			return 0, errTwoEpochs
		}
	}
	return epoch, nil
}

// CheckEpoch turns away, before they are parsed, writes that name another epoch. The ingress judges
// those that name none, and all of them again as it accepts them, since an epoch can begin at any time.
func CheckEpoch(svc Service, named uint64) *api.Error {
	if named == 0 {
		return nil
	}
	switch info := svc.Info(); {
	case info.Epoch == named:
		return nil
	case info.Epoch == 0:
		return errNoLog
	case info.EpochUnconfirmed:
		return errUnconfirmed
	}
	return errWrongEpoch
}

// Start is the positions that a read names, and the history that they belong to.
type Start struct {
	// Cursor takes the place of From and Epoch.
	Cursor      api.Cursor
	From        uint64 // zero is the oldest record
	MinPosition uint64 // zero makes the read linearizable
	Epoch       uint64 // zero is api.FirstEpoch, but see api.IsBare
}

// History is what a reader takes the log to hold. The zero History is held by any log.
type History struct {
	// read is how far it has read, and known how far it knows the log to reach.
	read, known api.Cursor
	unnamed     bool
}

// History returns what the start assumes, once that has passed its Check. The reader's token must have been checked.
func (s Start) History(ctx context.Context, svc Service) (h History, err error) {
	switch {
	case s.Cursor.IsZero() && s.From <= 1 && s.MinPosition == 0:
		return h, nil
	case !s.Cursor.IsZero() && (s.From != 0 || s.Epoch != 0 && s.Epoch != s.Cursor.Epoch):
		return h, api.ErrTwoStarts
	case svc.Info().Epoch == 0: // it may get its log in time
		if err := svc.Await(ctx, s.MinPosition); err != nil {
			return h, err
		}
	}
	if h.read, h.known = s.Cursor, s.Cursor; s.Cursor.IsZero() {
		info := svc.Info()
		h.unnamed = s.Epoch == 0 && info.Epoch != api.FirstEpoch
		if h.known = (api.Cursor{Log: info.LogID, Epoch: cmp.Or(s.Epoch, api.FirstEpoch), Position: max(s.From, 1) - 1}); s.From != 0 {
			h.read = h.known
		}
	}
	h.known = h.known.At(max(h.known.Position, s.MinPosition))
	if err = h.Check(ctx, svc); err == nil && h.unnamed && api.IsBare(s.From, s.MinPosition, s.Epoch) {
		err = api.ErrBare(svc.Info().Epoch)
	}
	return h, err
}

// Check fails unless the validator's log continues the history. Only one that is current,
// in a cluster that takes writes, says api.WrongEpoch, since a reader then undoes its work.
func (h History) Check(ctx context.Context, svc Service) error {
	if h.heldBy(svc) {
		return nil
	}
	if held := svc.Info().LogID; held != h.known.Log && held != (api.LogID{}) {
		return errWrongLog
	}
	if err := svc.Await(ctx, 0); err != nil || h.heldBy(svc) {
		return err
	}
	info := svc.Info()
	if info.EpochUnconfirmed {
		return errUnconfirmed
	}
	kept := info.Rewind(h.known)
	failure := api.Errorf(api.WrongEpoch, "the log is now in epoch %d, and positions after %d may hold other records than in epoch %d",
		info.Epoch, kept.Position, h.known.Epoch)
	if info.Keeps(h.known) { // so more disks have gone back in time than any validator could tell
		kept.Position = 0
		failure.Message = "the log ends before the cursor, so it has lost records, and cannot tell which"
	} else if h.unnamed {
		failure.Message += ", which a position with no epoch means; resume from a cursor, or name the epoch"
	}
	if !h.read.IsZero() {
		failure.Cursor = kept.At(min(kept.Position, h.read.Position))
		failure.KeptThrough = &failure.Cursor.Position
	}
	return failure
}

func (h History) heldBy(svc Service) bool {
	if h.known.IsZero() {
		return true
	}
	// Only a validator gives a cursor a term, and only for records that had committed.
	last, _ := svc.Applied()
	return (h.known.Term == 0 || h.known.Position <= last) && svc.Info().Keeps(h.known)
}

// Lookup is Service.Lookup, for a minPosition in an epoch.
func Lookup(ctx context.Context, svc Service, gateway string, id api.ID, start Start) (api.Record, error) {
	history, err := start.History(ctx, svc)
	if err != nil {
		return api.Record{}, err
	}
	record, err := svc.Lookup(ctx, gateway, id, start.MinPosition)
	return record, cmp.Or(history.Check(ctx, svc), err) // an epoch may have begun meanwhile
}
