//go:build extras

package operations

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/outbox"
)

const (
	lineBytesPerSecond = 2_000_000 / 8
	// Each use of the line is measured for so long, from its tenth second.
	lineMeasured = 12 * time.Second
)

// thinLine returns an address from which 2 Mbit/s lead each way to target, shared by all its connections.
func thinLine(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	const packet = 1500
	carry := func(to, from net.Conn, line *rate.Limiter) {
		defer to.Close()
		for buffer := make([]byte, packet); ; {
			n, err := from.Read(buffer)
			if err != nil || line.WaitN(t.Context(), n) != nil {
				return
			}
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	up, down := rate.NewLimiter(lineBytesPerSecond, 4*packet), rate.NewLimiter(lineBytesPerSecond, 4*packet)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", target); err == nil {
				go carry(far, near, up)
				go carry(near, far, down)
			}
		}
	}()
	return listener.Addr().String()
}

// measureLine takes a count of the useful bytes that have crossed the line.
func measureLine(t *testing.T, what string, useful func() int64) {
	time.Sleep(10 * time.Second)
	before := useful()
	time.Sleep(lineMeasured)
	used := float64(useful()-before) / (lineBytesPerSecond * lineMeasured.Seconds())
	if used == 0 {
		t.Errorf("%s has made no progress", what)
	}
	figure.RealAtLeast(t, "part of the line used by "+what, used, 0.5)
}

type byteCount struct{ atomic.Int64 }

func (c *byteCount) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

func TestOutboxesFillAThinLine(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	var running sync.WaitGroup
	for _, c := range []struct {
		transfers, bytes int
		ordered          bool
	}{{300, 32 << 10, false}, {300, 32 << 10, true}, {6000, 1000, false}, {6000, 1000, true}} {
		cfg := outbox.Config{Dir: s.newOutbox(), Key: s.key, Unordered: !c.ordered, Log: slog.New(slog.DiscardHandler)}
		cfg.Cluster.LogID, cfg.Cluster.Endpoints = s.LogID(), []string{"http://" + thinLine(t, s.HTTPAddrs()[0])}
		box, err := outbox.Open(cfg)
		s.must(err)
		defer box.Close()
		for i := range c.transfers {
			running.Go(func() {
				if _, err := box.Put(transferNamed(fmt.Sprint(c, i)), randomBytes(c.bytes)); err != nil {
					t.Error(err)
				}
			})
		}
		running.Go(func() {
			what := fmt.Sprintf("transfers of %d bytes, ordered: %t", c.bytes, c.ordered)
			measureLine(t, what, func() int64 { return box.Status().Committed * int64(c.bytes) * 4 / 3 })
		})
	}
	running.Wait()
}

func TestReadingCommandsFillAThinLine(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	for _, size := range []int{250, 32 << 10} {
		s := &site{Cluster: clustertest.Start(t, cluster.Options{Validators: 1, GRPC: true}), t: t, key: seededKey("shop", 1)}
		s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
		entries := make([]*client.Entry, 10<<20/size)
		for i := range entries {
			entries[i] = &client.Entry{Payload: randomBytes(size)}
		}
		s.must(s.gateway(s.key).Write(s.context(), entries...))

		backup := t.TempDir()
		for _, args := range [][]string{
			{"read", "--json"}, {"read", "--json", "--grpc"}, {"read", "--json", "--gateway", "shop"},
			{"tail", "--json", "--from", "1"}, {"tail", "--json", "--from", "1", "--grpc"}, {"backup", backup},
		} {
			profile := filepath.Join(t.TempDir(), "profile.yaml")
			s.must(os.WriteFile(profile, fmt.Appendf(nil, "endpoints: [http://%s]\ngrpc: [%s]\ntoken: %s\nlog_id: %s\n",
				thinLine(t, s.HTTPAddrs()[0]), thinLine(t, s.GRPCAddrs()[0]), s.Token(), s.LogID()), 0o600))
			ctx, stop := context.WithCancel(t.Context())
			cmd := exec.CommandContext(ctx, clustertest.Binary(t), append(args, "--profile", profile)...)
			var printed byteCount
			var complaints bytes.Buffer
			cmd.Stdout, cmd.Stderr = &printed, &complaints
			s.must(cmd.Start())
			what, useful := fmt.Sprint(args, " of ", size, " bytes"), printed.Load
			if args[0] == "backup" {
				what, useful = fmt.Sprint("a backup of ", size, " bytes"), func() int64 { return bytesIn(backup) }
			} else if slices.Contains(args, "--grpc") { // which carries neither base64 nor names
				useful = func() int64 { return printed.Load() * int64(size+100) / int64(size*4/3+260) }
			}
			running.Go(func() {
				measureLine(t, what, useful)
				stop()
				if _ = cmd.Wait(); cmd.ProcessState.Exited() {
					t.Errorf("%s has ended early: %s", what, &complaints)
				}
			})
		}
	}
}

func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}
