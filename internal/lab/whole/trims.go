package whole

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

// trimming lets go of what the archive holds. In some runs the log then forgets the IDs at once.
func trimming(w *world) feature {
	if w.forgetsIDs() {
		w.command(api.Command{SetRetention: &api.RetentionChange{RememberIDSeconds: new(int64(0))}})
	}
	trim := act{"a trim", func(d *dice) {
		ctx, cancel := context.WithTimeout(w.busy, 5*time.Second)
		defer cancel()
		status, err := w.cluster.operator.Status(ctx)
		if err != nil || status.Archive == nil || status.Archive.Position == 0 {
			return
		}
		through := status.Archive.Position - uint64(d.upTo(pick(d, 1, int(status.Archive.Position))))
		result, err := w.cluster.operator.Admin(ctx, api.Command{Trim: &api.Through{Position: through}})
		w.tell("a trim through %d: %s %v", through, result.Message, err)
		if err == nil {
			w.reach("a trim that took effect")
		}
	}}
	return feature{faults: []act{trim, trim}}
}

func (w *world) forgetsIDs() bool { return w.dice("retention").chance(0.3) }
