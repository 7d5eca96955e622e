package validator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

func TestAnOldListOfTokensAdmitsNobody(t *testing.T) {
	v := cutOff(t, foundedAlone(t, record.NewestLevel))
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
	v.gate.Tokens.Confirm(time.Now().Add(-confirm.TokenListLife - time.Second))
	for name, use := range uses {
		if err := use(); !errors.Is(err, confirm.ErrOldTokenList) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAReadWaitsForTheReplayAndIsNotRefusedForIt(t *testing.T) {
	for name, replay := range map[string]time.Duration{"it ends": time.Second, "it hangs": time.Hour} {
		replayed := foundedAlone(t, record.NewestLevel)
		synctest.Test(t, func(t *testing.T) {
			v, recalled := cutOff(t, replayed), make(chan struct{})
			v.gate.Recalled = recalled
			began, ends := time.Now(), time.AfterFunc(replay, func() { close(recalled) })
			defer ends.Stop()
			if _, err := v.Fetch(t.Context(), []byte{0x10, 2}); !errors.Is(err, errStopping) || time.Since(began) != min(replay, readWait) {
				t.Errorf("when %s, the read got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestAReadBarrierRenewsTheListOfTokens(t *testing.T) {
	v := foundedAlone(t, record.NewestLevel)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go v.gate.KeepTokensConfirmed(ctx)
	v.gate.Tokens.Confirm(time.Now().Add(-confirm.TokenListLife - time.Second))
	await(t, func() bool { return v.Await(ctx, 0) == nil })
}
