package validator

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestOnlySoManyLookupsReadAtOnce(t *testing.T) {
	v := foundedAlone(t, record.NewestLevel)
	lookUp := func() error { _, err := v.Lookup(t.Context(), "shop", api.ID{1}, 0); return err }
	var amid func(others int) error
	amid = func(others int) (err error) {
		if others == 0 {
			return lookUp()
		}
		if busy := v.finding.inTurn(t.Context(), func() { err = amid(others - 1) }); busy != nil {
			t.Fatal(busy)
		}
		return err
	}
	if err := amid(findsAtOnce); !errors.Is(err, errLookupsBusy) {
		t.Errorf("with every place taken, a lookup got %v", err)
	}
	if err := amid(findsAtOnce - 1); api.ReasonOf(err) != api.UnknownGateway {
		t.Errorf("with a place free, it got %v", err)
	}
}
