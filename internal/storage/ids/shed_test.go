package ids

import "testing"

// mergedIntoOneFile has sealed so many records, and merged their IDs.
func mergedIntoOneFile(t *testing.T, span int, records uint64) *node {
	n := newNode(t, newHistory(), Options{Span: span})
	for range records {
		n.history.commitNow(1, 0)
	}
	n.sealAndTrim(records)
	n.settle(Idle)
	if first := n.view.Load().tiling[0]; first.run.kind != sealed || first.count() < records*15/16 {
		t.Fatalf("the first file is %s", first.run.name)
	}
	return n
}

func TestAFileShedsItsExpiredIDs(t *testing.T) {
	const records = 16 << 10
	for _, span := range []int{records / 16, records} { // only a file of one span is forgotten in parts as a rule
		for short, horizon := range map[bool]uint64{true: records * 5 / 8, false: records * 7 / 8} {
			n := mergedIntoOneFile(t, span, records)
			before := n.disk.Used()
			n.disk.SetCapacity(2 * before)
			n.history.horizon = horizon
			n.learnHorizon(Plan{FreeBytes: before, ShortOfSpace: short})
			if n.settle(Idle); n.disk.Used() > before/2 {
				t.Errorf("with a span of %d and a horizon at %d, the IDs still take %d of %d bytes", span, horizon, n.disk.Used(), before)
			}
			n.checkEvery(101)
			n.open()
			n.checkEvery(101)
		}
	}
}

func TestAFileIsNotCopiedWithoutNeedOrRoom(t *testing.T) {
	const records, plenty = 16 << 10, 1 << 30
	for name, c := range map[string]struct {
		horizon uint64
		plan    Plan
	}{
		"the disk has room for the half that has expired": {records / 2, Plan{FreeBytes: plenty}},
		"the horizon will soon pass it all":               {records * 7 / 8, Plan{FreeBytes: plenty, Patient: true}},
		"little has expired":                              {records / 16, Plan{FreeBytes: plenty, ShortOfSpace: true}},
		"the rest would fill the disk":                    {records / 2, Plan{FreeBytes: 24 * records / 2, ShortOfSpace: true}},
	} {
		n := mergedIntoOneFile(t, records/16, records)
		n.history.horizon = c.horizon
		if n.learnHorizon(c.plan); n.Urgency() != Idle {
			t.Errorf("there is work where %s", name)
		}
	}
}
