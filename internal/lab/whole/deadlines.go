package whole

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// timed is true of the gateways that have a deadline for most of the time.
func timed(gateway string) bool { return strings.HasSuffix(gateway, "-instant") }

func drawDeadline(d *dice, gateway string, lengths ...uint32) api.Command {
	return api.Command{SetDeadline: &api.SetDeadline{Names: []string{gateway}, MS: pick(d, append(lengths, 1000, 2000, 10_000)...)}}
}

// deadlines changes them, and now and then takes one away.
func deadlines(w *world) feature {
	faults := []act{{"a change of a deadline", func(d *dice) {
		ctx, cancel := context.WithTimeout(w.busy, 5*time.Second)
		defer cancel()
		for _, name := range w.cluster.gateways() {
			if timed(name) && d.chance(0.5) {
				result, err := w.cluster.operator.Admin(ctx, drawDeadline(d, name, 0))
				w.tell("operator: %s %v", result.Message, err)
			}
		}
	}}}
	if w.fastClocks {
		faults = append(faults, slices.Repeat([]act{{"fast clocks", w.setClocksAhead}}, 3)...)
	}
	return feature{faults: faults}
}

// setClocksAhead has most validators' clocks jump, and return.
func (w *world) setClocksAhead(d *dice) {
	members := shuffled(d, w.cluster.members())
	members = members[:len(members)-d.upTo(2)]
	set := func(ahead time.Duration) {
		w.tell("the clocks of %v are %v ahead", members, ahead)
		for _, h := range members {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			lab := endpoint.Endpoint{URL: w.cluster.layout.URL(member(h)), Token: w.cluster.layout.Token(), Transport: w.cluster.labTransport}
			if _, err := lab.Call(ctx, api.PathLab, api.Faults{ClockOffsetSeconds: ahead.Seconds()}, new(api.CommandResult)); err == nil && ahead > 0 {
				w.reach("a clock that is ahead")
			}
			cancel()
		}
	}
	set(pick(d, 3*time.Second, 40*time.Second, 365*24*time.Hour))
	w.hold(d)
	set(0)
}
