package state

import (
	"errors"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// tookEffect has begun such answers since release 0.5.0.
const tookEffect = "the command has taken effect, but "

// ErrUnarchived answers a command that has committed, and that an archive may lack.
func ErrUnarchived(why string) error {
	return hint.Errorf(api.TimedOut, hint.Election, "%s%s", tookEffect, why)
}

// TookEffect reports whether an answer is an ErrUnarchived.
func TookEffect(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	return ok && answer.Reason == api.TimedOut && strings.HasPrefix(answer.Message, tookEffect)
}
