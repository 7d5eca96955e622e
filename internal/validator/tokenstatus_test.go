package validator

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestTheShortStatusGivesNoExactSize(t *testing.T) {
	got := shorten(&api.Status{Storage: api.StorageStatus{LogBytes: 5218, FreeBytes: 1<<30 + 77}}).Storage
	if got.LogBytes != 16<<20 || got.FreeBytes != 1<<30 {
		t.Errorf("it gives %+v", got)
	}
}
