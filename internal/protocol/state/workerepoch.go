package state

import (
	"cmp"
	"slices"

	"github.com/weirlog/weir/api"
)

// CheckWorkersEpoch is for a worker with no cursor of its own. Old data folders may know nothing of a restore that
// was given up, so only the worker can tell them that it has undone work. It must therefore name the last restore's epoch.
func CheckWorkersEpoch(info api.Info, c api.Claim) error {
	if !c.Cursor.IsZero() || c.CreateShards != 0 { // the Kafka port has checked each client of the group
		return nil
	}
	named := cmp.Or(c.Epoch, api.FirstEpoch)
	if _, descends := info.KeptSince(named); !descends && named != api.FirstEpoch {
		return api.Errorf(api.ConsumerStopped, "the worker is set for epoch %d, which is not in this log's history, as when a restore has been given up; "+
			"undo its work from where that restore began, move each such shard back there with `weir consumer resume %s --from POSITION`, and only then set its epoch to %d",
			named, c.Consumer, info.Epoch)
	}
	for _, r := range slices.Backward(info.Recoveries) {
		if r.Epoch == named {
			break
		}
		// An epoch that began inside the log leaves no old folders. Workers may have followed an undated one without naming it.
		if !r.InLog && api.EpochIsDated(r.Epoch) {
			return api.Errorf(api.ConsumerStopped, "the worker is set for epoch %d, and the log has been restored or recovered since; "+
				"set its epoch to %d, so that it notices if that is given up", named, info.Epoch)
		}
	}
	return nil
}
