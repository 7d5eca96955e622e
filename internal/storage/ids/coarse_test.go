package ids

import (
	"slices"
	"testing"
)

// writeCoarseRun does what release 0.1.0 did with a table.
func (n *node) writeCoarseRun(e extent) {
	t := newTable(e.first, e.last)
	for position := e.first; position <= e.last; position++ {
		t.add([]probe{n.probeFor(n.history.key(position))})
	}
	var entries []entry
	var all summary
	all.noteAll(t.keySketches)
	for exact := entriesOf(e, t); uint64(len(entries)) < e.count(); {
		next, _, _ := exact.next()
		next.place = coarse.place(next.place)
		entries = append(entries, *next)
	}
	j := &job{shape: shape{coarse, e}, temp: "flush", entries: streamOf(entries, func(e, into *entry) { *into = *e }), summary: all}
	for j != nil {
		_, err := n.advance(&j, Budget{Write: 1 << 20, Read: scanStepBytes})
		must(n.t, err)
	}
}

// test/formats has a run that release 0.1.0 really wrote.
func TestCoarseRunsServeMergeAndGiveWayToExactOnes(t *testing.T) {
	const span, oldRuns = 300, mergeRatio
	n := newNode(t, newHistory().grow(seeded(1), (oldRuns+4)*span), Options{Span: span})
	for i := range uint64(oldRuns) {
		n.writeCoarseRun(extent{i*span + 1, (i + 1) * span})
	}
	if n.open(); n.Covered() != oldRuns*span {
		t.Fatalf("the old runs cover %d positions, want %d", n.Covered(), oldRuns*span)
	}
	n.settle(Idle)
	merged := shape{coarse, extent{1, oldRuns * span}}.fileName()
	if files := n.files(coarsePrefix); !slices.Contains(files, merged) || len(n.files(derivedPrefix)) != len(files)-1 {
		t.Fatalf("the runs are %q", files)
	}
	n.open()
	n.checkEvery(53)

	must(t, n.disk.FlipByte(merged, 20, 1))
	if n.Verify() == nil {
		t.Fatal("the damage went unnoticed")
	}
	n.settle(Idle)
	if files := n.files(coarsePrefix); len(n.files(derivedPrefix)) != len(files) {
		t.Fatalf("after the repair the runs are %q", files)
	}
	n.checkEvery(53)
}
