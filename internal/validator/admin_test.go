package validator

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/validator/confirm"
)

func TestACommandThatAStopInterruptsMayHaveTakenEffect(t *testing.T) {
	loop := call.Queue{Calls: make(chan func()), Stopped: make(chan struct{})}
	go func() {
		<-loop.Calls // the loop has taken the command
		close(loop.Stopped)
	}()
	v := &Service{gate: &confirm.Gate{Loop: loop}}
	if _, err := v.await(t.Context(), func(commandDone) {}); !client.HasReason(err, api.LeaderLost) {
		t.Errorf("got %v", err)
	}
}
