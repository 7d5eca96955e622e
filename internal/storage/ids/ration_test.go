package ids

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestALookupThatMayNotReadFailsAndNeverMissesItsKey(t *testing.T) {
	n := settledNode(t, 16, 4000)
	n.sealAndTrim(1000)
	n.coldThrough = 3584 // where a run ends
	for position := uint64(1); position <= 4000; position++ {
		key := n.history.key(position)
		match, err := n.Find(key, payloadAt(position))
		if refused := errors.Is(err, ErrDiskTaken); !refused && match.Position != position || position > n.Sealed() && refused != (position <= n.coldThrough) {
			t.Fatalf("a resend of position %d gave %+v and %v", position, match, err)
		}
		if match, err = n.Locate(key); position <= n.coldThrough && !errors.Is(err, ErrBusy) {
			t.Fatalf("a lookup of position %d gave %+v and %v", position, match, err)
		}
	}
}

type openCounter struct {
	disk.FS
	opened int
}

func (c *openCounter) Open(name string) (disk.File, error) {
	c.opened++
	return c.FS.Open(name)
}

func TestAStormOfRefusedResendsReadsFewRunsAndForcesNoMerge(t *testing.T) {
	const span, old = 16384, 4096
	n, rng := newNode(t, newHistory(), Options{Span: span, maxTable: 512}), seeded(1)
	for range span {
		n.history.commit(record.Key{Gateway: 1, ID: randomID(rng.Uint64(), rng.Uint64())})
		n.settle(Spare)
	}
	files := &openCounter{FS: n.fs}
	n.fs, n.coldThrough = files, old
	for position := uint64(1); position <= old; position++ {
		if _, err := n.Find(n.history.key(position), payloadAt(position)); !errors.Is(err, ErrDiskTaken) {
			t.Fatalf("a resend of position %d gave %v", position, err)
		}
	}
	if files.opened > old/2 || n.Urgency() != Spare {
		t.Errorf("%d resends opened %d files, and left the urgency at %d", old, files.opened, n.Urgency())
	}
	n.coldThrough = 0
	n.checkEvery(7)
}

func TestAnOrderedWriteNeedsNoTurnUnlessItsGatewayHasJustResent(t *testing.T) {
	n := settledNode(t, 64, 4000)
	n.coldThrough = 4000
	resend := func(ordered bool) error {
		_, err := n.FindSigned(n.history.recordAt(7, n.history.key(7)), ordered)
		return err
	}
	if err := resend(false); err != nil {
		t.Fatalf("the gateway's first resend, which may be a new write, gave %v", err)
	}
	if plain, first, second := resend(false), resend(true), resend(true); !errors.Is(plain, ErrDiskTaken) || first != nil || !errors.Is(second, ErrDiskTaken) {
		t.Fatalf("a plain resend gave %v, and two ordered ones %v and %v", plain, first, second)
	}
	n.history.grow(seeded(2), 64)
	if n.settle(Idle); resend(true) != nil {
		t.Error("the gateway never got its priority back")
	}
}

func TestAStormOfResendsRefusesNoOtherGatewaysNewWrite(t *testing.T) {
	const span, storming, calm = 4096, 1, 2
	n, rng := newNode(t, newHistory(), Options{Span: span}), seeded(1)
	for range 8 * span {
		n.history.commit(record.Key{Gateway: storming, ID: randomID(rng.Uint64(), rng.Uint64())})
	}
	n.settle(Idle)
	n.coldThrough = 8 * span
	for position := uint64(1); position <= 100; position++ {
		if _, err := n.FindSigned(n.history.recordAt(position, n.history.key(position)), false); position > 1 && !errors.Is(err, ErrDiskTaken) {
			t.Fatalf("a resend of position %d gave %v", position, err)
		}
	}
	for lookalikes := 0; lookalikes < 3; {
		key := record.Key{Gateway: calm, ID: randomID(rng.Uint64(), rng.Uint64())}
		if _, err := n.Locate(key); !errors.Is(err, ErrDiskTaken) {
			continue
		}
		lookalikes++
		if match, err := n.FindSigned(&record.Record{Key: key}, false); err != nil || match != (Match{}) {
			t.Fatalf("a new write that passes the filters gave %+v and %v", match, err)
		}
	}
}

func TestAStormOfManyGatewaysGetsFewReadsWithoutATurn(t *testing.T) {
	const span = 4096
	n, rng := newNode(t, newHistory(), Options{Span: span}), seeded(1)
	for gateway := range uint32(span) {
		n.history.commit(record.Key{Gateway: 1 + gateway, ID: randomID(rng.Uint64(), rng.Uint64())})
	}
	n.settle(Idle)
	n.coldThrough = span
	var answered int
	for position := uint64(1); position <= span; position++ {
		if _, err := n.FindSigned(n.history.recordAt(position, n.history.key(position)), false); err == nil {
			answered++
		}
	}
	if answered > wrongGuesses {
		t.Errorf("%d resends were read without a turn", answered)
	}
}
