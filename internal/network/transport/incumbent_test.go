package transport

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestATwinCannotTakeALiveLink(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, b := linked(t, ca)
	twin := newEnd(t, ca, "b")
	for range 3 {
		if err := twin.peer("a").dial(a.Addr()); !errors.Is(err, errTwin) {
			t.Fatalf("the twin's dial gave %v", err)
		}
	}
	a.Send("b", wire.Control, numbered(7, 0))
	b.expectNumber(7)
	if !twin.Displaced() || b.Displaced() {
		t.Fatalf("the twin is displaced: %v, and the original: %v", twin.Displaced(), b.Displaced())
	}
}

func TestTheListedAddressWinsItsLinkBack(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, b := linked(t, ca)
	twin := newEnd(t, ca, "b")
	twin.SetPeers(map[string]string{"a": a.Addr()})
	b.Close()
	bounce(a)
	twin.expect(Up)

	back := newEndAt(t, ca, "b", b.Addr())
	bounce(a)
	twin.expect(Down)
	back.expect(Up)
	a.Send("b", wire.Control, numbered(7, 0))
	back.expectNumber(7)

	a.SetPeers(map[string]string{"b": twin.Addr()}) // the operator lists it at the twin's address
	back.expect(Down)
	twin.expect(Up)
}
