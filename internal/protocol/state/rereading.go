package state

import (
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

const rereading = "the records are first read again from the archive, which has reached position %d; repeat the trim at once, and it goes on from there"

// ErrRereading answers a trim that waits for the archive to be read again.
func ErrRereading(reached uint64) error {
	return hint.Errorf(api.CatchingUp, hint.Election, rereading, reached)
}

// Reread is the position in an ErrRereading, and zero for any other error.
func Reread(err error) (reached uint64) {
	if answer, ok := errors.AsType[*api.Error](err); ok {
		_, _ = fmt.Sscanf(answer.Message, rereading, &reached)
	}
	return reached
}
