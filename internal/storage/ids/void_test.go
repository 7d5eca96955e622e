package ids

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// shortLog is a Source whose records all committed at epochMillis.
type shortLog []record.Record

func (shortLog) TryRead(uint64) (func(), bool) { return nil, true }

func (shortLog) HoldsSignature(uint64, []byte, uint16) bool { return false }

func (l shortLog) Scan(from, through uint64, visit func(uint64, *record.Record)) error {
	for position := from; position <= through; position++ {
		visit(position, &l[position-1])
	}
	return nil
}

func (l shortLog) ScanHeads(from, through uint64, visit func(uint64, *record.Head, int64)) error {
	return l.Scan(from, through, func(position uint64, r *record.Record) {
		visit(position, &record.Head{Key: r.Key, Void: r.Void}, epochMillis)
	})
}

func TestAVoidAheadOfABacklogMakesNoneOfItTooOld(t *testing.T) {
	keyOf := func(gateway uint32, millis uint64) record.Key {
		return record.Key{Gateway: gateway, ID: timedID(millis, 0, 0)}
	}
	log := shortLog{
		{Key: keyOf(1, 900), Void: true}, {Key: keyOf(1, 100), Void: true}, {Key: keyOf(1, 200)},
		{Key: keyOf(2, 900), Void: true}, {Key: keyOf(3, 950)},
	}
	last := uint64(len(log))
	for _, sealFirst := range []bool{false, true} {
		x, err := Open(memdisk.New(), log, Options{Span: 64})
		must(t, err)
		for i, r := range log {
			x.addKey(uint64(i+1), r.Key)
		}
		seal := func() {
			for x.Seal(last); x.Urgency() != Idle; {
				_, err := x.Work(stepBytes, true)
				must(t, err)
			}
		}
		if sealFirst {
			seal()
		}
		x.SetPlan(Plan{Horizon: last, HorizonMilli: epochMillis})
		seal()
		x, err = Open(x.fs, log, Options{Span: 64}) // so that no table in memory answers
		must(t, err)

		forgotten := Match{Forgotten: last, Limit: keyOf(1, 200).ID}
		for key, want := range map[record.Key]Match{
			keyOf(1, 100): forgotten, keyOf(1, 200): forgotten,
			keyOf(1, 500): {}, keyOf(1, 900): {Position: 1, Void: true},
			keyOf(2, 500): {}, keyOf(2, 900): {Position: 4, Void: true},
		} {
			if got, err := x.Find(key, nil); err != nil || got != want {
				t.Errorf("sealed first %v: %v gave %+v, %v; want %+v", sealFirst, key, got, err, want)
			}
		}
	}
}

func TestAVoidAboveItsGatewaysLimitOutlastsMergesOfTombstones(t *testing.T) {
	h := newHistory()
	h.voidsInTen = 1
	for position := uint64(1); position <= 400; position++ {
		key := record.Key{Gateway: 1, ID: timedID(position, 0, 0)}
		if h.recordAt(position, key).Void {
			key.ID = timedID(1000+position, 0, 0)
		}
		h.commit(key)
	}
	h.horizon = h.last()
	n := newNode(t, h, Options{Span: 4})
	n.learnHorizon(Plan{})
	n.sealAndTrim(h.last())
	n.settle(Idle)
	if files := n.files(tombstonePrefix); len(files) == 0 || len(files) > 20 {
		t.Fatalf("%d tombstones are left of a hundred", len(files))
	}
	n.open()
	n.checkEvery(1)
}
