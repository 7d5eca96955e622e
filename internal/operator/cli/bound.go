package cli

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/node"
)

// CheckRoomForBound refuses to raise the bound so far that a validator's disk would count as full.
func CheckRoomForBound(answers []Answer[api.Status], bytes int64) error {
	for _, answer := range answers {
		status := answer.Value
		if answer.Err != nil || !status.Ready || bytes <= status.Bound.MaxBacklogBytes {
			continue
		}
		if err := checkRoom(&status, bytes); err != nil {
			return err
		}
	}
	return nil
}

// checkRoomToFound is CheckRoomForBound for validators that have no log yet.
func checkRoomToFound(answers []Answer[api.Status], bytes int64) error {
	for _, answer := range answers {
		if err := checkRoom(&answer.Value, bytes); answer.Err == nil && err != nil {
			return err
		}
	}
	return nil
}

func checkRoom(status *api.Status, bytes int64) error {
	if free := status.Storage.FreeBytes; free > 0 && free-node.DefaultSpareBytes < bytes { // zero if it is not known
		return Usagef("%s has %s free, and would count as full, since a validator keeps room for the bound and %s more; choose a lower bound, or make room first",
			status.Validator, Bytes(free), Bytes(int64(node.DefaultSpareBytes)))
	}
	return nil
}
