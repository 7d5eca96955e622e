package whole

import (
	"context"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// backlog brings on rushes, and holds the accepted writes to the bound.
func backlog(w *world) feature {
	rush := act{"a rush", func(d *dice) {
		lasts := d.between(time.Second, 4*time.Second)
		w.tell("a rush begins, for %v", lasts)
		w.rushEnds.Store(int64(w.now() + lasts))
		for w.now() < time.Duration(w.rushEnds.Load()) && pause.For(w.busy, d.between(0, lookEvery)) {
			w.measureBacklog()
		}
	}}
	go func() {
		for d := w.dice("backlog"); pause.For(w.busy, d.between(0, 2*time.Second)); {
			w.measureBacklog()
		}
	}()
	return feature{faults: []act{rush}, unfinished: func() string {
		if writes, all := w.measureBacklog(); writes > 0 || !all {
			return fmt.Sprintf("the backlog is %d writes, or more", writes)
		}
		return ""
	}}
}

// measureBacklog counts only the validators that answer at once, so that all speak of one moment.
func (w *world) measureBacklog() (writes int64, all bool) {
	members := w.cluster.members()
	ctx, cancel := context.WithTimeout(context.Background(), time.Nanosecond)
	defer cancel()
	var live int64
	answers := 0
	for _, h := range members {
		status, err := w.cluster.only[h].Status(ctx)
		if err != nil {
			continue
		}
		in := status.Ingress
		answers, live, writes = answers+1, live+in.Backlog, writes+in.Backlog+in.Unresolved
		if in.Failed[api.OverCapacity]+in.Failed[api.OverShare] > 0 {
			w.reach("a refusal in a rush")
		}
	}
	if live > w.bound {
		w.failf("the backlog is %d writes, over its bound of %d", live, w.bound)
	}
	return writes, answers == len(members)
}
