package server

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestACommandThatAStopInterruptsMayHaveTakenEffect(t *testing.T) {
	l := newLoop()
	defer l.stop()
	go func() {
		<-l.calls // the loop has taken the command
		l.stop()
	}()
	v := &validator{loop: l}
	if _, err := v.await(t.Context(), func(commandDone) {}); !client.HasReason(err, api.LeaderLost) {
		t.Errorf("got %v", err)
	}
}
