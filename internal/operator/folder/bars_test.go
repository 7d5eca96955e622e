package folder

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

func TestALongBarNeedsAChoice(t *testing.T) {
	const now, day = 1_000_000, 86_400_000
	for _, c := range []struct {
		gap, left ids.Gap
		unbarred  []int64
	}{
		{gap: ids.Gap{LatestID: now + 1000, Later: []int64{now + day, now + day + 1000}}},
		{ids.Gap{LatestID: day}, ids.Gap{LatestID: now}, []int64{now, day}},
		{ids.Gap{Later: []int64{5, day, 2 * day, 2 * day}}, ids.Gap{Later: []int64{5, now, day, day, 2 * day, 2 * day}}, []int64{now, day}},
	} {
		for flags := range 4 {
			o := RestoreOptions{AcceptDoubles: flags&1 != 0, Founder: Founder{AcceptTooOld: flags&2 != 0, Now: time.UnixMilli(now)}}
			gap, want, wantUnbarred := c.gap, c.gap, []int64(nil)
			if c.unbarred != nil && !o.AcceptTooOld {
				want, wantUnbarred = c.left, c.unbarred
			}
			unbarred, err := weighBars(&gap, o)
			if refuses := c.unbarred != nil && flags == 0; refuses != errors.Is(err, ErrBarsFuture) {
				t.Errorf("%+v with the flags %d: %v", c.gap, flags, err)
			} else if !refuses && (gap.LatestID != want.LatestID || !slices.Equal(gap.Later, want.Later) || !slices.Equal(unbarred, wantUnbarred)) {
				t.Errorf("%+v with the flags %d leaves %+v, without %v", c.gap, flags, gap, unbarred)
			}
		}
	}
}

func TestASalvageCannotBarTheIDsOfTooManyGateways(t *testing.T) {
	gaps := []ids.Gap{{First: 1, Last: 9, Barred: true}}
	if within, beyond := checkBarred(gaps, ids.MaxGateways), checkBarred(gaps, ids.MaxGateways+1); within != nil || !errors.Is(beyond, ErrLostIDs) {
		t.Errorf("at the limit it gives %v, and beyond it %v", within, beyond)
	}
}
