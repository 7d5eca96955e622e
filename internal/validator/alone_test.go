package validator

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

const founder = "the founding token"

func hashOf(token string) []byte { return new(sha256.Sum256([]byte(token)))[:] }

func await(t *testing.T, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

// soleHost is the loop of a validator that has no peers. It does the workers' jobs too.
type soleHost struct{ call.Queue }

func (soleHost) Send(string, wire.Lane, *wire.Message) {}
func (soleHost) Drop(string)                           {}
func (soleHost) SetPeers(map[string]string)            {}

func (h soleHost) Go(_ host.Worker, work, done func()) {
	h.Calls <- func() {
		if work(); done != nil {
			done()
		}
	}
}

func (h soleHost) run(t *testing.T, n *node.Node) {
	defer close(h.Stopped)
	for ticks := time.Tick(time.Millisecond); t.Context().Err() == nil; n.AdvanceIngress() {
		select {
		case do := <-h.Calls:
			do()
		case <-ticks:
		}
		n.Advance()
	}
}

// foundedAlone runs a cluster of one validator in memory.
func foundedAlone(t *testing.T, level record.Level) *Service {
	h := soleHost{call.Queue{Calls: make(chan func(), 1024), Stopped: make(chan struct{})}}
	n, err := node.Open(node.Options{
		Name: "v1", Seeds: map[string]string{"v1": "127.0.0.1:1"}, FoundingTokenSHA256: hashOf(founder), Reads: level,
		Disk: memdisk.New(), SpareBytes: 1 << 20, Host: h, Wake: func() {}, WakeIngress: func() {},
		Now: time.Now, Random: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	go h.run(t, n)
	v := serve(t, n, h.Queue)
	await(t, func() bool {
		_, _ = v.Admin(t.Context(), &api.Command{Found: &api.Found{}}, service.Caller{})
		return v.Await(t.Context(), 0) == nil
	})
	return v
}

func serve(t *testing.T, n *node.Node, loop call.Queue) *Service {
	recalled, never := make(chan struct{}), func() bool { return false }
	close(recalled)
	return New(t.Context(), &confirm.Gate{Node: n, Loop: loop, Recalled: recalled, Ready: never, Removed: never, Displaced: never}, Options{})
}

// cutOff is a validator that was current a moment ago, and whose barriers and other calls to the loop now fail.
func cutOff(t *testing.T, was *Service) *Service {
	loop := call.Queue{Stopped: make(chan struct{})}
	close(loop.Stopped)
	v := serve(t, was.node, loop)
	v.gate.Tokens.Confirm(time.Now())
	return v
}
