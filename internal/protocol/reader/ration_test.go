package reader

import "testing"

func TestARushNeedsTheDiskOnlyOnceItHasCommitted(t *testing.T) {
	var r ration
	r.records.Add(1000)
	r.SetRush(false, false)
	r.SetRush(true, false)
	if rush, _ := r.Rush(); rush {
		t.Error("a rush of resends, which commits nothing, has their own lookups rationed")
	}
	r.records.Add(1)
	if rush, _ := r.Rush(); !rush {
		t.Error("a rush that commits has nothing rationed")
	}
}
