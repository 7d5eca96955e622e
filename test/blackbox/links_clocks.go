package main

import (
	"context"
	"errors"
	"time"
)

const (
	linkDelay = 40 * time.Millisecond
	thinLink  = 0.5 // Mbit/s, about an eighth of what the log takes
	day       = 24 * time.Hour
	smallSkew = 2 * time.Second // the cluster believes it at once, so its clock goes back when the fault ends
)

func (in injector) delay(_ context.Context, f *fault) error {
	return in.setFaults(f.Nodes, func(l *labFaults) { l.DelayMicros = linkDelay.Microseconds() })
}

func (in injector) thinLinks(_ context.Context, f *fault) error {
	return in.setFaults(f.Nodes, func(l *labFaults) { l.MbitPerS = thinLink })
}

// askReady notes that the fault should have put its nodes out of service.
func (in injector) askReady(f *fault) error {
	for _, node := range f.Nodes {
		exchange, _ := in.api.do(node, "/readyz", nil, nil) // a failure shows as HTTP 0
		f.Out = append(f.Out, exchange)
	}
	return nil
}

func (in injector) skewClocks(by time.Duration) func(context.Context, *fault) error {
	return func(_ context.Context, f *fault) error {
		f.Skew = by
		return in.setFaults(f.Nodes, func(l *labFaults) { l.ClockOffset = by.Seconds() })
	}
}

// scatterClocks leaves a day between any two clocks.
func (in injector) scatterClocks(_ context.Context, f *fault) (err error) {
	f.Skew = day
	for i, node := range f.Nodes {
		err = errors.Join(err, in.setFaults([]int{node}, func(l *labFaults) { l.ClockOffset = float64(i+1) * day.Seconds() }))
	}
	return err
}
