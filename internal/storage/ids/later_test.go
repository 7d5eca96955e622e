package ids

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestLaterFromSkipsOnlyWhatHoldsNoLaterID(t *testing.T) {
	rng := seeded(1)
	n := newNode(t, newHistory(), Options{Span: outboxSpan})
	var own []uint64 // the positions of a gateway that seldom writes
	for i := range uint64(30 * outboxSpan) {
		key := record.Key{Gateway: 1, ID: timedID(epochMillis+100*i, rng.Uint64(), rng.Uint64())}
		if i%(10*outboxSpan) == 7 {
			key.Gateway, own = 2, append(own, i+1)
		}
		n.history.commit(key)
		n.settle(Idle)
	}
	for range 2 {
		for i, position := range own {
			key := n.history.key(position)
			binary.BigEndian.PutUint64(key.ID[8:], highestLow) // as an outbox asks
			from, last := n.LaterFrom(key, position+1)
			for from != 0 && i < len(own)-1 && last < own[i+1] {
				from, last = n.LaterFrom(key, last+1)
			}
			if i == len(own)-1 {
				if from != 0 {
					t.Errorf("the gateway's newest ID calls for a search from %d", from)
				}
			} else if next := n.history.key(own[i+1]); from <= position || from > own[i+1] || bytes.Compare(next.ID[:], key.ID[:]) <= 0 {
				t.Errorf("after position %d the search begins at %d, and the next ID is at %d", position, from, own[i+1])
			}
		}
		n.disk.PowerLoss(rng)
		n.open()
		n.settle(Idle)
	}
}

// search does what a validator does with LaterFrom and TrimmedLater.
func (n *node) search(key record.Key, from, trimmed uint64) (found bool) {
	for from <= n.history.last() {
		first, last := n.LaterFrom(key, from)
		switch {
		case first == 0:
			return false
		case first <= trimmed:
			later, err := n.TrimmedLater(key, first, min(last, trimmed))
			if errors.Is(err, ErrFirstUnknown) && !api.TakesAnyTrimmed(key.ID) {
				return true
			}
			if must(n.t, err); later.ID != (api.ID{}) {
				if later.Position < from || !sortKeyOf(key).precedes(sortKeyOf(record.Key{Gateway: key.Gateway, ID: api.BeforeRenewal(later.ID)})) {
					n.t.Fatalf("from %d on, %s is followed by %+v", from, key.ID, later)
				}
				return true
			}
			from = later.Position + 1
			continue
		}
		for from = first; from <= min(last, n.history.last()); from++ {
			if held := n.history.key(from); sortKeyOf(key).precedes(sortKeyOf(held)) || held.Gateway == key.Gateway && api.AnswersLater(key.ID, held.ID) {
				return true
			}
		}
	}
	return false
}

func TestALaterIDIsFoundThroughRestartsAndTrims(t *testing.T) {
	const span, gateways = 64, 40
	for seed := range uint64(12) { // the last six ask as an outbox, whose IDs rise in their first half
		rng, n, trimmed := seeded(seed), newNode(t, newHistory(), Options{Span: span}), uint64(0)
		newest := map[uint32]uint64{}
		for range 12 {
			for range 20 + rng.IntN(3*span) {
				// Each gateway's IDs rise, within one second, and often only in their second half.
				position, gateway := n.history.last()+1, 1+uint32(rng.IntN(gateways))
				n.history.commit(record.Key{Gateway: gateway, ID: timedID(epochMillis+position/200, seed/6*(position%200), position<<8)})
				newest[gateway] = position
				n.settle(Idle)
			}
			switch through := max(trimmed, n.history.last()-10); rng.IntN(4) {
			case 0:
				n.sealAndTrim(through)
				trimmed = through
			case 1:
				n.forgetAndTrim(through)
				trimmed = through
			case 2:
				n.disk.PowerLoss(rng)
				n.open()
				n.apply()
			}
			for position := uint64(1); position <= n.history.last(); position++ {
				key := n.history.key(position)
				if seed >= 6 {
					key.ID = api.UnmarkedSearch(key.ID)
				}
				if found := n.search(key, position+1, trimmed); found != (position < newest[key.Gateway]) {
					t.Fatalf("seed %d: after position %d of %d, with %d trimmed, the search gave %t", seed, position, n.history.last(), trimmed, found)
				}
			}
		}
	}
}

func TestAnIDThatIsDatedPast2109IsFoundAndCostsOthersNoSearch(t *testing.T) {
	const span, year2200 = 64, 230 * 31_557_600_000
	for _, ofOutbox := range []bool{false, true} {
		rng, n := seeded(1), newNode(t, newHistory(), Options{Span: span})
		own := record.Key{Gateway: 2, ID: timedID(epochMillis, 0, 1)}
		far, other := record.Key{Gateway: 2, ID: timedID(year2200, 0, 1)}, record.Key{Gateway: 3, ID: api.OutboxSearch(own.ID, [3]byte{})}
		if ofOutbox {
			copy(far.ID[11:], api.OutboxMark)
			own.ID = api.OutboxSearch(own.ID, [3]byte{})
		}
		check := func(trimmed uint64) {
			t.Helper()
			if first, _ := n.LaterFrom(other, 1); !n.search(own, 1, trimmed) || first != 0 {
				t.Fatalf("with %d of %d trimmed, it is missed, or another gateway must search from %d", trimmed, n.history.last(), first)
			}
		}
		n.history.commit(far)
		for i := range uint32(5 * span) {
			n.settle(Idle)
			check(0)
			hash := record.Key{Gateway: 1 + i%2*3} // the gateways on either side send hashes
			binary.BigEndian.PutUint64(hash.ID[:], rng.Uint64())
			binary.BigEndian.PutUint64(hash.ID[8:], rng.Uint64())
			n.history.commit(hash)
		}
		n.settle(Idle)
		n.disk.PowerLoss(rng)
		n.open()
		n.apply()
		check(0)
		n.forgetAndTrim(2 * span)
		check(2 * span)
	}
}

func TestAForgottenLaterIDLiesAtOrBeforeItsStatedPosition(t *testing.T) {
	const span = 64
	n := newNode(t, newHistory(), Options{Span: span})
	for i := range uint64(3 * span) {
		n.history.commit(record.Key{Gateway: 1, ID: timedID(epochMillis+i, 0, 1)})
		n.settle(Idle)
	}
	n.forgetAndTrim(2 * span)
	asked := record.Key{Gateway: 1, ID: api.UnmarkedSearch(n.history.key(1).ID)}
	later, err := n.TrimmedLater(asked, 2, 3) // as when a group ends inside the tombstone
	if must(t, err); later.Position == 0 || bytes.Compare(later.ID[:], new(n.history.key(later.Position)).ID[:]) > 0 {
		t.Fatalf("it gives %+v, and that position holds %s", later, n.history.key(later.Position).ID)
	}
}

func TestAnOutboxsSearchPassesOverOtherWritersOfItsGateway(t *testing.T) {
	const span = 64
	rng, n := seeded(1), newNode(t, newHistory(), Options{Span: span})
	commit := func(folder byte) record.Key {
		key := record.Key{Gateway: 1, ID: timedID(epochMillis+n.history.last(), 0, 1)}
		copy(key.ID[11:], api.OutboxMark+string([]byte{0, 0, folder}))
		n.history.commit(key)
		n.settle(Idle)
		key.ID = api.OutboxSearch(key.ID, [3]byte(key.ID[13:]))
		return key
	}
	old := commit(1)
	newest := commit(1)
	for range 5 * span {
		commit(2)
	}
	if first, _ := n.LaterFrom(newest, 3); first != 0 && first <= n.history.last() {
		t.Errorf("the folder's newest ID calls for a search from %d", first)
	}
	for range 2 { // a restart forgets the folders
		if first, _ := n.LaterFrom(old, 2); first != 2 {
			t.Errorf("the search for the ID at position 2 begins at %d", first)
		}
		n.disk.PowerLoss(rng)
		n.open()
		n.apply()
		commit(2)
	}
}

func TestAnotherWritersTrimmedIDCountsOnceAFoldersLaterOneHasBeenRenewed(t *testing.T) {
	const span = 64
	n := newNode(t, newHistory(), Options{Span: span})
	for i := range uint64(2 * span) {
		n.history.commit(record.Key{Gateway: 1, ID: timedID(epochMillis+10+i, 0, 1)})
		n.settle(Idle)
	}
	n.forgetAndTrim(span)
	folder := [3]byte{0, 0, 1}
	asked, renewed := timedID(epochMillis, 0, 1), record.Key{Gateway: 1, ID: timedID(epochMillis+1, 0, 1)}
	copy(renewed.ID[11:], api.OutboxMark+string(folder[:]))
	renewed.ID[6] &^= 0x30
	for _, want := range []bool{false, true} {
		for _, of := range [][3]byte{folder, {}} {
			if found := n.search(record.Key{Gateway: 1, ID: api.OutboxSearch(asked, of)}, 1, span); found != want {
				t.Errorf("the search for folder %x gave %t", of, found)
			}
		}
		if !want {
			n.history.commit(renewed)
			n.settle(Idle)
		}
	}
}

func TestAnOutboxsSearchFindsARenewedIDWithNoOtherSign(t *testing.T) {
	const span = 64
	n, folder := newNode(t, newHistory(), Options{Span: span}), [3]byte{0, 0, 1}
	first := timedID(epochMillis+1000, 1, 1)
	copy(first[11:], api.OutboxMark+string(folder[:]))
	below, renewed := first, record.Key{Gateway: 1, ID: first}
	below[7]--
	renewed.ID[6] &^= 0x30
	check := func(when string, trimmed uint64) {
		t.Helper()
		for _, c := range []struct {
			asked api.ID
			from  uint64
			want  bool
		}{
			{api.OutboxSearch(below, folder), 1, true}, {api.OutboxSearch(below, [3]byte{}), 1, true},
			{api.OutboxSearch(below, folder), 9, false}, {api.OutboxSearch(first, folder), 1, false},
			{api.OutboxSearch(below, [3]byte{0, 0, 2}), 1, false}, {below, 1, false},
		} {
			if found := n.search(record.Key{Gateway: 1, ID: c.asked}, c.from, trimmed); found != c.want {
				t.Errorf("%s, the search for %s from %d gave %t", when, c.asked, c.from, found)
			}
		}
	}
	for i := range uint64(8 * span) {
		if i == 7 {
			n.history.commit(renewed)
			n.settle(Idle)
			check("at once", 0)
		}
		n.history.commit(record.Key{Gateway: 1, ID: timedID(epochMillis+i, 0, 1)})
		n.settle(Idle)
	}
	n.open()
	n.settle(Idle)
	check("after a restart", 0)
	n.forgetAndTrim(4 * span)
	check("after a trim", 4*span)
}

func TestASearchOfTrimmedPositionsGivesTheFirstLaterIDOrSaysThatItCannotTell(t *testing.T) {
	const span, forgotten, trimmed = 64, 64, 192
	rng, n := seeded(1), newNode(t, newHistory(), Options{Span: span})
	for range trimmed + 10 { // IDs that commit in no order
		n.history.commit(record.Key{Gateway: 1 + uint32(rng.IntN(3)), ID: timedID(epochMillis+rng.Uint64N(5000), 0, rng.Uint64())})
		n.settle(Idle)
	}
	n.forgetAndTrim(forgotten)
	n.sealAndTrim(trimmed)
	for asked := uint64(1); asked <= trimmed; asked++ {
		key := n.history.key(asked)
		for from := uint64(1); from <= trimmed; from += 7 {
			var want, got Later
			for position := uint64(trimmed); position >= from; position-- {
				if other := n.history.key(position); other.Gateway == key.Gateway && api.AnswersLater(key.ID, other.ID) {
					want = Later{other.ID, position}
				}
			}
			var err error
			for next := from; next <= trimmed && got.ID == (api.ID{}) && err == nil; next = got.Position + 1 {
				got, err = n.TrimmedLater(key, next, trimmed)
			}
			if errors.Is(err, ErrFirstUnknown) && from <= forgotten {
				continue
			}
			if must(t, err); got.ID != want.ID || want.Position != 0 && got.Position != want.Position {
				t.Fatalf("from %d on, the first ID above %s is %+v, and the search gives %+v", from, key.ID, want, got)
			}
		}
	}
	for most, want := range map[int]error{5: ErrFirstUnknown, span: nil} {
		c := n.newCursor(n.view.Load().tiling.within(extent{forgotten + 1, trimmed})[0], loadPages)
		if _, err := c.firstLater(sortKey{gateway: 1}, most); !errors.Is(err, want) {
			t.Errorf("a search that may compare %d keys ends in %v", most, err)
		}
		c.release()
	}
}
