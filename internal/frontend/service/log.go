package service

import (
	"strconv"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// These are fixed, so that a refusal costs no allocation.
var (
	errWrongLog   = hint.Errorf(api.WrongLog, hint.Moment, "this validator holds another log than the one that the request names")
	errNoLog      = hint.Errorf(api.CatchingUp, hint.Election, "this validator has no log yet")
	errWrongEpoch = hint.Errorf(api.WrongEpoch, hint.Moment, "the log is in another epoch than the one that the request names")
	errBadEpoch   = &api.Error{Reason: api.Malformed, Field: api.HeaderEpoch, Message: "must be the epoch from " + api.PathInfo}
	errBadLogID   = &api.Error{Reason: api.Malformed, Field: api.HeaderLog, Message: "must be the log_id from " + api.PathInfo}
)

// CheckLog turns a request away if its api.HeaderLog names another log than this validator's.
// One that holds none yet can still be founded or asked for its status, but takes no
// writes that name a log: it could join any while they are on their way in.
func CheckLog(svc Service, named []byte, writes bool) *api.Error {
	if len(named) == 0 {
		return nil
	}
	log, err := uuid.ParseBytes(named)
	if err != nil {
		return errBadLogID
	}
	switch held := svc.Info().LogID; {
	case held == api.LogID{} && writes:
		return errNoLog
	case held != api.LogID{} && held != log:
		return errWrongLog
	}
	return nil
}

// CheckEpoch turns away writes that are meant for another epoch. A restore can undo the limit under
// which an ID was api.TooOld, and a request that was held up would then commit beside its successor.
//
// A validator keeps the epoch of the log that it holds until it exits, so this verdict still stands when
// the writes are accepted. One that holds no log could join any epoch while they are on their way in.
func CheckEpoch(svc Service, epoch uint64) *api.Error {
	switch held := svc.Info().Epoch; held {
	case 0:
		return errNoLog
	case epoch:
		return nil
	}
	return errWrongEpoch
}

// CheckNamedEpoch is CheckEpoch for an api.HeaderEpoch or api.ParamEpoch, which may be empty.
func CheckNamedEpoch(svc Service, named []byte) *api.Error {
	if len(named) == 0 {
		return nil
	}
	epoch, err := strconv.ParseUint(string(named), 10, 64)
	if err != nil {
		return errBadEpoch
	}
	return CheckEpoch(svc, epoch)
}
