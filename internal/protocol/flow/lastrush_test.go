package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestAfterAnOutageSharesHoldAndCapacityIsAGuessAgain(t *testing.T) {
	now, last := time.Unix(1e9, 0), &wire.Grant{FairRate: 500, WindowBytes: 10 << 20, TurnaroundMicros: 100_000}
	fresh, heir := New(now, DefaultTarget, 2*ms, Figures{}), New(now, DefaultTarget, 2*ms, FiguresOf(RushOf(last)))
	if f := heir.Figures(); f.FairRate != 500 || f.Window != fresh.Figures().Window || heir.mostQueue() != fresh.mostQueue() {
		t.Errorf("it begins with %+v and a queue of %v, and one with no memory with %+v and %v", f, heir.mostQueue(), fresh.Figures(), fresh.mostQueue())
	}
	if heir.capacity.trial.trustedFor > 0 {
		t.Error("a catch-up would hold the rush to that guess")
	}
}
