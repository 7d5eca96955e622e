package consensus

import (
	"testing"
	"time"
)

func TestACatchUpHasSmallSyncsOnlyWhereTheyCostLittle(t *testing.T) {
	var s syncSize
	for _, disk := range []struct {
		name         string
		sync         time.Duration
		mibPerSecond float64
		want         int
	}{
		{"a quick disk", 2 * time.Millisecond, 100, maxSyncBytes},
		{"a narrow disk", 2 * time.Millisecond, 2, smallSyncBytes},
		{"one that is quick again", 2 * time.Millisecond, 100, maxSyncBytes},
		{"one that is narrow again", 2 * time.Millisecond, 4, smallSyncBytes},
		{"one whose syncs have become slow", 2 * time.Second, 100, maxSyncBytes},
	} {
		timeFor := func(bytes int) time.Duration {
			return disk.sync + time.Duration(float64(bytes)/(1<<20)/disk.mibPerSecond*float64(time.Second))
		}
		var bytes, asWanted int
		var took time.Duration
		for range 100 {
			size := s.limit()
			if bytes, took = bytes+size, took+timeFor(size); size == disk.want {
				asWanted++
			}
			s.note(size, timeFor(size))
		}
		if least := timeFor(maxSyncBytes) * time.Duration(bytes) / maxSyncBytes; asWanted < 85 || took > least*115/100 {
			t.Errorf("on %s, %d of 100 syncs had %d bytes, and all took %v in place of %v", disk.name, asWanted, disk.want, took, least)
		}
	}
}
