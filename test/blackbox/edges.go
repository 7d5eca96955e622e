package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/lab/ports"
)

// edge is one `weir edge`.
type edge struct {
	host *host
	node int
	args []string
	cmd  *exec.Cmd // nil while it is down
	// cut is locked while no bytes pass between it and the validators.
	cut       sync.RWMutex
	listeners []net.Listener
}

// startEdges runs two. The first is told of one validator, and is left alone. The second
// reaches the validators through proxies, so that it can be cut off. Close them even after an error.
func (h *host) startEdges(ctx context.Context) (edges []*edge, err error) {
	var leader sample
	if !await(ctx, time.Minute, func() (ok bool) { leader, ok = h.api.leader(); return ok }) {
		return nil, errors.New("no validator leads")
	}
	base, err := h.ports.ReserveRow(2)
	for i := 0; i < 2 && err == nil; i++ {
		file, profile := filepath.Join(h.dir, fmt.Sprint("edge", i, ".yaml")), "endpoints: ["+h.api.endpoints[0]+"]\n"
		e := &edge{host: h, node: len(h.api.endpoints) + len(h.api.proxies) + i, args: []string{"edge", "--listen", ports.Address(base + i), "--profile", file}}
		edges, h.api.edges = append(edges, e), append(h.api.edges, "http://"+ports.Address(base+i))
		if i == 1 {
			e.args = append(e.args, "--only-listed")
			profile, err = e.proxyAll()
		}
		err = errors.Join(err, os.WriteFile(file, []byte(profile+"log_id: "+leader.Status.LogID+"\n"), 0o600), e.start(ctx))
	}
	return edges, err
}

func (e *edge) proxyAll() (profile string, err error) {
	var lists [2][]string // a validator's gRPC port follows its HTTP port
	for _, url := range e.host.api.endpoints {
		for offset, scheme := range []string{"http://", ""} {
			listener, err := net.Listen("tcp", ports.Address(0))
			if err != nil {
				return "", err
			}
			go e.passOn(listener, ports.Address(int(netip.MustParseAddrPort(strings.TrimPrefix(url, "http://")).Port())+offset))
			e.listeners, lists[offset] = append(e.listeners, listener), append(lists[offset], `"`+scheme+listener.Addr().String()+`"`)
		}
	}
	return fmt.Sprintf("endpoints: [%s]\ngrpc: [%s]\n", strings.Join(lists[0], ", "), strings.Join(lists[1], ", ")), nil
}

func (e *edge) passOn(from net.Listener, to string) {
	for near, err := from.Accept(); err == nil; near, err = from.Accept() {
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
			go func() {
				defer ends[0].Close()
				_, _ = io.Copy(heldWriter{ends[0], &e.cut}, ends[1]) // either end may be killed
			}()
		}
	}
}

// heldWriter delivers late what was sent during a cut, as TCP does. So a write can commit long after its edge has given up.
type heldWriter struct {
	io.Writer
	cut *sync.RWMutex
}

func (w heldWriter) Write(p []byte) (int, error) {
	w.cut.RLock()
	w.cut.RUnlock() //nolint:staticcheck // it only waits
	return w.Writer.Write(p)
}

func (e *edge) start(ctx context.Context) error {
	output, err := os.OpenFile(filepath.Join(e.host.dir, fmt.Sprint("edge", e.node, ".log")), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	cmd := exec.Command(e.host.weir, e.args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), output, output
	if err := errors.Join(cmd.Start(), output.Close()); err != nil {
		return err
	}
	if e.cmd = cmd; !await(ctx, time.Minute, func() bool {
		exchange, _ := e.host.api.do(e.node, "/healthz", nil, nil) // a failure shows as HTTP 0
		return exchange.HTTP == http.StatusOK
	}) {
		return fmt.Errorf("an edge does not serve; see %s", output.Name())
	}
	return nil
}

// end fails if the edge had crashed, or does not stop cleanly.
func (e *edge) end(sig syscall.Signal) error {
	cmd := e.cmd
	if e.cmd = nil; cmd == nil {
		return nil
	}
	if err := errors.Join(cmd.Process.Signal(sig), cmd.Wait()); err != nil && (sig != syscall.SIGKILL || cmd.ProcessState.Exited()) {
		return fmt.Errorf("the edge that is endpoint %d: %w", e.node, err)
	}
	return nil
}

func closeEdges(edges []*edge) (err error) {
	for _, e := range edges {
		err = errors.Join(err, e.end(syscall.SIGKILL))
		for _, listener := range e.listeners {
			listener.Close()
		}
	}
	return err
}

// troubleDuring plays faults on the edge, in turn, for as long as the validators' faults last.
func (e *edge) troubleDuring(ctx context.Context, others func(context.Context) error) error {
	restart := func(sig syscall.Signal) error { return errors.Join(e.end(sig), e.start(ctx)) }
	pause := func(d time.Duration) error {
		err := e.cmd.Process.Signal(syscall.SIGSTOP)
		sleep(ctx, d)
		return errors.Join(err, e.cmd.Process.Signal(syscall.SIGCONT))
	}
	cutOff := func(d time.Duration) error {
		e.cut.Lock()
		defer e.cut.Unlock()
		sleep(ctx, d)
		return nil
	}
	faults := []struct {
		name string
		play func() error
	}{
		{"cut off", func() error { return cutOff(faultTime) }},
		{"kill", func() error { return restart(syscall.SIGKILL) }},
		{"pause", func() error { return pause(time.Second) }},
		{"cut off briefly", func() error { return cutOff(time.Second / 2) }},
		{"stop gracefully", func() error { return restart(syscall.SIGTERM) }},
	}
	troubled, calm := context.WithCancel(ctx)
	ended := make(chan error)
	go func() {
		var err error
		for i := 0; err == nil && sleep(troubled, jitter(faultTime)); i = (i + 1) % len(faults) {
			if !e.host.judgingShares.Load() {
				fmt.Fprintf(os.Stderr, "%s   an edge: %s\n", clock(now()), faults[i].name)
				err = faults[i].play()
			}
		}
		ended <- err
	}()
	err := others(ctx)
	calm()
	return errors.Join(err, <-ended)
}
