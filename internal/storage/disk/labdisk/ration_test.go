package labdisk

import (
	"slices"
	"testing"
	"time"
)

func TestARationPassesItsQuotaAtOnceAndThenWaits(t *testing.T) {
	zero := time.Unix(0, 0)
	for _, c := range []struct {
		name        string
		perSecond   float64
		ready, want []int64 // in milliseconds
	}{
		{"no cap", 0, []int64{0, 0, 0}, []int64{0, 0, 0}},
		{"a whole quota", 20, []int64{10, 20, 30, 40, 50}, []int64{10, 20, 100, 100, 200}},
		{"idle slices are not saved", 20, []int64{950, 950, 950}, []int64{950, 950, 1000}},
		{"a part of a sync carries over", 15, []int64{0, 0, 0, 0, 0, 0}, []int64{0, 100, 100, 200, 300, 300}},
		{"under one a slice", 2.5, []int64{0, 0, 0}, []int64{300, 700, 1100}},
	} {
		r, got := ration{slice: zero}, []int64{}
		var start time.Time
		for _, ready := range c.ready {
			start, r = r.take(later(start, time.UnixMilli(ready)), 1, c.perSecond)
			got = append(got, start.UnixMilli())
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: syncs started at %v, want %v", c.name, got, c.want)
		}
	}
}

func TestARationedDiskIsNeverEarly(t *testing.T) {
	for _, c := range []Condition{{SyncsPerSecond: 20}, {CapMiBPerSecond: 20, SyncBytes: 1 << 20}} {
		h := startHost(t)
		h.Set(c)
		start := time.Now()
		for range 7 { // two in each of three slices, of which the first may be nearly over
			check(t, h.SyncDir())
		}
		if took := time.Since(start); took < 2*rationSlice {
			t.Errorf("with %+v, seven syncs took %v", c, took)
		}
	}
}
