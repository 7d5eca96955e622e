package api_test

import (
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
)

func TestALegsIDNeverChanges(t *testing.T) {
	if got := api.LegID(uuid.MustParse("0194f3a2-7c1e-7b3d-9a55-3f2b8c6d1e01"), 2, 3).String(); got != "0194f3a2-7c1e-7706-ae89-08d7a08709ff" {
		t.Errorf("it is %s", got)
	}
}
