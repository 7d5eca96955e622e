package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestAnOldListOfTokensAdmitsNobody(t *testing.T) {
	v := &validator{loop: &loop{node: foundedAlone(t).node, recalled: make(chan struct{}), stopped: make(chan struct{})}}
	close(v.recalled)
	close(v.stopped) // so that it cannot renew the list
	ctx := t.Context()
	uses := map[string]func() error{
		"local read":        func() error { return v.Await(ctx, 1) },
		"linearizable read": func() error { return v.Await(ctx, 0) },
		"lookup":            func() error { _, err := v.Lookup(ctx, "shop", api.ID{1}, 1); return err },
		"open tail":         func() error { _, err := v.Scan(0, 1, api.Filter{}, func(*api.Record) {}); return err },
		"profiler":          func() error { return v.MayProfile(ctx) },
		"outbox":            func() error { _, err := v.Outbox(ctx, "shop"); return err },
		"backup":            func() error { _, err := v.Fetch(ctx, nil); return err },
		"command": func() error {
			_, err := v.Admin(ctx, &api.Command{MoveLeader: &api.Named{}}, service.Caller{})
			return err
		},
	}
	v.tokens.confirm(time.Now().Add(-tokenListLife - time.Second))
	for name, use := range uses {
		if err := use(); !errors.Is(err, errOldTokenList) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAReadWaitsForTheReplayAndIsNotRefusedForIt(t *testing.T) {
	for name, replay := range map[string]time.Duration{"it ends": time.Second, "it hangs": time.Hour} {
		replayed := foundedAlone(t)
		synctest.Test(t, func(t *testing.T) {
			v := &validator{Reader: replayed.node.Reader, loop: &loop{node: replayed.node, recalled: make(chan struct{}), stopped: make(chan struct{})}}
			close(v.stopped) // so that the read ends where it would ask the loop
			v.tokens.confirm(time.Now())
			began, ends := time.Now(), time.AfterFunc(replay, func() { close(v.recalled) })
			defer ends.Stop()
			if _, err := v.Fetch(t.Context(), []byte{0x10, 2}); !errors.Is(err, errStopping) || time.Since(began) != min(replay, readWait) {
				t.Errorf("when %s, the read got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestAReadBarrierRenewsTheListOfTokens(t *testing.T) {
	v := foundedAlone(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go v.confirmTokens(ctx)
	v.tokens.confirm(time.Now().Add(-tokenListLife - time.Second))
	await(t, func() bool { return v.Await(ctx, 0) == nil })
}

func await(t *testing.T, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

// soleHost is the host of a validator that has no peers.
type soleHost struct{ *loop }

func (soleHost) SetPeers(map[string]string) {}

// foundedAlone runs a cluster of one validator in memory.
func foundedAlone(t *testing.T) *validator {
	v := &validator{loop: newLoop()}
	var err error
	v.node, err = node.Open(node.Options{
		Name: "v1", Seeds: map[string]string{"v1": "127.0.0.1:1"}, FoundingTokenSHA256: make([]byte, sha256.Size),
		Disk: memdisk.New(), SpareBytes: 1 << 20, Host: soleHost{v.loop}, Wake: v.wake, WakeIngress: v.ingress.wake,
		Now: time.Now, Random: secureRandom(), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	v.Reader = v.node.Reader
	go func() { _ = v.run(t.Context()) }()
	await(t, func() bool {
		_, _ = v.Admin(t.Context(), &api.Command{Found: &api.Found{}}, service.Caller{})
		return v.Await(t.Context(), 0) == nil
	})
	return v
}
