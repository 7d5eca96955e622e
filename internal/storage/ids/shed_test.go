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

func TestAFullDiskShedsTheExpiredPartOfAFile(t *testing.T) {
	const records = 16 << 10
	for _, span := range []int{records / 16, records} { // only a file of one span is forgotten in parts as a rule
		n := mergedIntoOneFile(t, span, records)
		before := n.disk.Used()
		n.disk.SetCapacity(before + before/2)
		n.history.horizon = records * 7 / 8
		n.learnHorizon(Plan{LastRoom: before / 2})
		if n.settle(Idle); n.disk.Used() > before/2 {
			t.Errorf("with a span of %d, the IDs still take %d of %d bytes", span, n.disk.Used(), before)
		}
		n.checkEvery(101)
		n.open()
		n.checkEvery(101)
	}
}

func TestAFileIsNotCopiedWithoutNeedOrRoom(t *testing.T) {
	const records = 16 << 10
	for name, c := range map[string]struct {
		horizon uint64
		room    int64
	}{
		"the disk is not short of space": {records / 2, 0},
		"little has expired":             {records / 16, 1 << 30},
		"the rest would fill the disk":   {records / 2, 24 * records / 2},
	} {
		n := mergedIntoOneFile(t, records/16, records)
		n.history.horizon = c.horizon
		if n.learnHorizon(Plan{LastRoom: c.room}); n.Urgency() != Idle {
			t.Errorf("there is work where %s", name)
		}
	}
}
