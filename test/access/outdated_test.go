//go:build extras

package access

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/server"
	"github.com/weirlog/weir/internal/storage/disk"
)

func (s subject) awaitAnswer(t *testing.T, route string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		code, body := s.ask(t, route, s.Token(), "")
		if code == http.StatusOK {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s: got %d %.200q", route, code, body)
		}
	}
}

// wantOnlyTheShortStatus expects a validator to make no difference between a token that it knows and none.
func (s subject) wantOnlyTheShortStatus(t *testing.T, when string) {
	t.Helper()
	s.awaitAnswer(t, "GET "+api.PathStatus)
	for _, token := range []string{s.Token(), "unknown", ""} {
		var status api.Status
		_, body := s.ask(t, "GET "+api.PathStatus, token, "")
		if check(t, json.Unmarshal(body, &status)); !status.Short || status.Waiting == "" || len(status.Validators) != 3 {
			t.Errorf("%s, the status is %s", when, body)
		}
		for _, secret := range []string{"127.0.0.1", s.DataDir(0), "founder", `"outboxes"`} {
			if strings.Contains(string(body), secret) {
				t.Errorf("%s, the status shows %s: %s", when, secret, body)
			}
		}
	}
	for _, route := range []string{localRead, profiler, "GET " + api.PathOutbox + "?gateway=" + gateway, "GET " + api.PathGateways} {
		if code, body := s.ask(t, route, s.Token(), ""); code != http.StatusServiceUnavailable {
			t.Errorf("%s, %s got %d %.200q", when, route, code, body)
		}
	}
}

const localRead, profiler = "GET " + api.PathRecords + "?min_position=1", "GET /debug/pprof/cmdline"

func TestARestartGivesARemovedTokenNoMoreTime(t *testing.T) {
	t.Parallel()
	s := newSubject(t)
	stamp := filepath.Join(s.DataDir(0), disk.LockName)
	restart := func(change func() error) {
		check(t, s.Stop(t.Context(), 0))
		check(t, change())
		check(t, s.Restart(0))
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			if _, err := s.Status(t.Context(), 0); err == nil || time.Now().After(deadline) {
				check(t, err)
				return
			}
		}
	}
	// The file gets a new date, as it does from a copy.
	after := func(outage time.Duration) func() error {
		return func() error { return os.WriteFile(stamp, fmt.Appendln(nil, time.Now().Add(-outage).Unix()), 0o600) }
	}
	s.awaitAnswer(t, localRead)
	check(t, s.Kill(1, 2))

	restart(after(time.Minute))
	s.awaitAnswer(t, localRead)
	s.awaitAnswer(t, profiler)

	restart(after(6 * time.Minute))
	s.wantOnlyTheShortStatus(t, "after six minutes")
	restart(func() error { return os.Remove(stamp) })
	s.wantOnlyTheShortStatus(t, "with its lock deleted")

	check(t, s.Restart(1))
	s.awaitAnswer(t, localRead)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		text, err := os.ReadFile(stamp)
		if check(t, err); len(text) > 0 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("a validator that is current again does not note that for its next start")
		}
	}
	check(t, s.Kill(1))
	restart(func() error { return nil })
	s.awaitAnswer(t, localRead)

	restart(func() error { return os.RemoveAll(s.DataDir(0)) })
	s.wantOnlyTheShortStatus(t, "with an empty folder")
}

func TestAClonedValidatorServesNoRecords(t *testing.T) {
	t.Parallel()
	const records = api.PathRecords + "?min_position=1"
	s := newSubject(t)
	s.awaitAnswer(t, "GET "+records)
	check(t, s.Stop(t.Context(), 0))
	cfg, err := config.Load(s.ConfigPath(0))
	check(t, err)
	cfg.Data = filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(cfg.Data, os.DirFS(s.DataDir(0))))
	check(t, s.Restart(0))
	check(t, s.WaitReady(t.Context()))

	var reserved ports.Set
	defer reserved.Release()
	port, err := reserved.ReserveRow(2)
	check(t, err)
	cfg.Listen.HTTP, cfg.Listen.GRPC, cfg.Listen.Peer, cfg.Lab = ports.Address(port), "", ports.Address(port+1), nil
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = server.Run(ctx, cfg, slog.New(slog.DiscardHandler)) })

	clone, err := endpoint.New([]string{"http://" + cfg.Listen.HTTP}, endpoint.Options{Token: readToken})
	check(t, err)
	for {
		_, err := clone[0].Call(ctx, records, nil, new(api.Page))
		if err != nil && strings.Contains(err.Error(), "another process") {
			break
		}
		if !pause.For(ctx, 20*time.Millisecond) {
			t.Fatalf("the clone was never refused for being one: %v", err)
		}
	}
	s.awaitAnswer(t, "GET "+records)
}
