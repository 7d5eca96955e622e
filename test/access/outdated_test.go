//go:build extras

package access

import (
	"context"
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

func TestARestartGivesARemovedTokenNoMoreTime(t *testing.T) {
	t.Parallel()
	const records, profiler = "GET " + api.PathRecords + "?min_position=1", "GET /debug/pprof/cmdline"
	s := newSubject(t)
	stamp := filepath.Join(s.DataDir(0), disk.LockName)
	restartAfter := func(outage time.Duration) {
		check(t, s.Stop(t.Context(), 0))
		check(t, os.Chtimes(stamp, time.Time{}, time.Now().Add(-outage)))
		check(t, s.Restart(0))
		s.awaitPhase(t, api.PhaseUnproved)
	}
	s.awaitAnswer(t, records)
	check(t, s.Kill(1, 2))

	restartAfter(time.Minute)
	s.awaitAnswer(t, records)
	s.awaitAnswer(t, profiler)

	restartAfter(6 * time.Minute)
	for _, route := range []string{records, profiler, "GET " + api.PathOutbox + "?gateway=" + gateway} {
		if code, body := s.ask(t, route, s.Token(), ""); code != http.StatusServiceUnavailable || !strings.Contains(string(body), "5 minutes") {
			t.Errorf("%s: got %d %.200q", route, code, body)
		}
	}

	check(t, s.Restart(1))
	s.awaitAnswer(t, records)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		info, err := os.Stat(stamp)
		if check(t, err); time.Since(info.ModTime()) < 5*time.Minute {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("a validator that is current again does not note that for its next start")
		}
	}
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
