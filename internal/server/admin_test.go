package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// idleHost does nothing that a node asks of it.
type idleHost struct{ host.Host }

func (idleHost) SetPeers(map[string]string)     {}
func (idleHost) Go(host.Worker, func(), func()) {}

func TestACommandThatAStopInterruptsMayHaveTakenEffect(t *testing.T) {
	l := newLoop()
	defer l.stop()
	var err error
	l.node, err = node.Open(node.Options{
		Name: "v1", Disk: memdisk.New(), Host: idleHost{}, Now: time.Now, Random: secureRandom(), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		<-l.calls // the loop has taken the command
		l.stop()
	}()
	v := &validator{loop: l}
	if _, err := v.Admin(t.Context(), &api.Command{MoveLeader: &api.Named{}}, service.Caller{Waiting: func() bool { return true }}); !client.HasReason(err, api.LeaderLost) {
		t.Errorf("got %v", err)
	}
}
