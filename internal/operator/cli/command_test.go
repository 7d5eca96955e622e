package cli

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

func TestALaterFailureDoesNotHideThatACommandTookEffect(t *testing.T) {
	var a attempts
	last := api.Errorf(api.NoLeader, "there is none")
	a.failed(state.ErrUnarchived("the bucket is away"))
	a.failed(last)
	if err := a.conclude(last); !state.TookEffect(err) || exitCode(err) != ExitUnknown {
		t.Fatal(err)
	}
}
