package state

import (
	"cmp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// CheckLeftOut refuses a command that would clear a setting by not naming it. The
// lower levels read a field that is left out as zero, and stored logs depend on that.
func CheckLeftOut(c *api.Command, cluster *wire.Cluster) error {
	var field string
	r, v, level := cmp.Or(c.SetRetention, c.PreviewRetention), c.AddValidator, cluster.Level()
	limited := cluster.GetRetainBytes() > 0 || cluster.GetRetainSeconds() > 0
	switch {
	case level >= record.Level3 && limited && c.SetRetention != nil && *r == api.RetentionChange{}: // which is how release 0.2.0 removes both limits
		return api.Errorf(api.Rejected, "the command names no setting: to remove a limit, give it as 0, which the weir of release 0.2.0 cannot do")
	case level >= record.Level3 && c.PreviewRetention != nil && repeatsOneLimit(r, cluster):
		return api.Errorf(api.Rejected, "the command repeats one limit and leaves the other out, which would keep both: "+
			"name both, and to remove one give it as 0, which the weir of release 0.2.0 cannot do")
	case level >= record.Level3:
		return nil
	case r != nil && r.MaxBytes == nil && cluster.GetRetainBytes() > 0:
		field = "max_bytes (--max-bytes)"
	case r != nil && r.MaxSeconds == nil && cluster.GetRetainSeconds() > 0:
		field = "max_seconds (--max-age)"
	case level == record.Level2:
		return nil
	case r != nil && r.OnlyBackedUp == nil && cluster.GetRetainUntilBackedUp():
		field = "only_backed_up (--only-backed-up)"
	case v != nil && v.Replica == nil && cluster.GetRoster().Member(v.Name).GetReplica():
		field = "replica (--replica)"
	default:
		return nil
	}
	return api.Errorf(api.Rejected, "until every validator has been upgraded, this command must also give %s", field)
}

// repeatsOneLimit is how the weir of release 0.2.0 begins to remove the other: it previews what it would leave.
func repeatsOneLimit(r *api.RetentionChange, c *wire.Cluster) bool {
	bytes, seconds := c.GetRetainBytes(), c.GetRetainSeconds()
	return bytes > 0 && seconds > 0 && r.RememberIDSeconds == nil &&
		(r.MaxSeconds == nil && valueOr(r.MaxBytes, 0) == bytes || r.MaxBytes == nil && valueOr(r.MaxSeconds, 0) == seconds)
}

// valueOr reads a field that a command may leave out.
func valueOr[T any](field *T, leftOut T) T {
	if field == nil {
		return leftOut
	}
	return *field
}
