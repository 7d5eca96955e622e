package ids

import (
	"errors"
	"testing"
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
