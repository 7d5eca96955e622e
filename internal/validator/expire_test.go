package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

var paidID, unpaidID = api.ID{1}, api.ID{2}

// paidOnce holds paidID, which takes a lookup, and knows from memory that it holds no other.
type paidOnce struct{ diskTaken bool }

func (paidOnce) AreNew(heads []record.Head, isNew []bool) {
	for i := range heads {
		isNew[i] = heads[i].ID != paidID
	}
}

func (p paidOnce) Fates(_ uint32, ids []api.ID, _ time.Time) (fates []api.Fate, epoch uint64, err error) {
	fates = slices.Repeat([]api.Fate{api.FateExpired}, len(ids))
	if i := slices.Index(ids, paidID); i >= 0 && p.diskTaken {
		return nil, 0, errLookupsBusy
	} else if i >= 0 {
		fates[i] = api.FateHeld
	}
	return fates, 7, nil
}

func TestAnIDThatNeedsALookupHoldsUpNoOthersExpiry(t *testing.T) {
	for name, c := range map[string]struct {
		log  paidOnce
		debt time.Duration
		want api.Fate
	}{
		"with time to spare":    {want: api.FateHeld},
		"with the budget spent": {debt: time.Hour, want: api.FateOpen},
		"with the disk taken":   {log: paidOnce{diskTaken: true}, want: api.FateOpen},
	} {
		budget := &lookupBudget{paidAt: time.Now().Add(c.debt)}
		fates, epoch, err := rationFates(c.log, budget, 1, []api.ID{unpaidID, paidID, {3}}, time.Time{})
		if !slices.Equal(fates, []api.Fate{api.FateExpired, c.want, api.FateExpired}) || epoch != 7 {
			t.Errorf("%s, the fates are %q in epoch %d, with %v", name, fates, epoch, err)
		}
		if _, _, err := rationFates(c.log, budget, 1, []api.ID{paidID}, time.Time{}); (err != nil) != (c.want == api.FateOpen) {
			t.Errorf("%s, the paid ID alone gets %v", name, err)
		}
	}
}
