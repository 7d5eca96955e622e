package service

import (
	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// These are fixed, so that a refusal costs no allocation.
var (
	errWrongLog = hint.Errorf(api.WrongLog, hint.Moment, "this validator holds another log than the one that the request names")
	errNoLog    = hint.Errorf(api.CatchingUp, hint.Election, "this validator has no log yet")
	errBadLogID = &api.Error{Reason: api.Malformed, Field: api.HeaderLog, Message: "must be the log_id from " + api.PathInfo}
)

// CheckLog turns a request away if its api.HeaderLog names another log than this validator's.
// One that holds none yet can still be founded or asked for its status, but takes no
// writes that name a log: it could join any while they are on their way in.
func CheckLog(svc Identity, named []byte, writes bool) *api.Error {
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
