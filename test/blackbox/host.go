package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/lab/ports"
)

const (
	portsEach = 3

	// A disk of 0.5 MiB/s holds the cluster to about 2,000 writes a second.
	syncMicros = 4000
	slowDisk   = 0.5
	fastDisk   = 50
)

// settings vary with the seed, so that any four in a row cover every pairing.
type settings struct {
	bound     int
	retention bool   // by size, so that the run trims
	remember  string // how long IDs outlive their records
	maxAge    bool   // a retention by age instead, under which only a wrong clock could trim
}

func settingsFor(seed uint64) settings {
	s := settings{bound: 9000, retention: seed%2 == 1, maxAge: seed%4 == 2, remember: "0"}
	if seed%4 == 3 {
		s.remember = "5s"
	}
	if seed%4 < 2 {
		s.bound = 900
	}
	return s
}

// labFaults is the body of /v1/lab.
type labFaults struct {
	SyncMicros  int64    `json:"sync_micros"`
	MiBPerS     float64  `json:"mib_per_s"`
	DiskFull    bool     `json:"disk_full,omitempty"`
	StaysFull   bool     `json:"stays_full,omitempty"`
	Mute        []string `json:"mute,omitempty"`
	MuteBulk    []string `json:"mute_bulk,omitempty"`
	DelayMicros int64    `json:"delay_micros,omitempty"`
	MbitPerS    float64  `json:"mbit_per_s,omitempty"`
	ClockOffset float64  `json:"clock_offset_seconds,omitempty"`
}

// life is one running validator process.
type life struct {
	process *os.Process
	killed  atomic.Bool
	ended   chan struct{}
}

// host runs a lab cluster on this machine, through the weir command alone.
type host struct {
	weir, dir string
	api       client
	out       *historyWriter
	lives     []*life // one for each validator
	ports     ports.Set
	// judgingShares is set while the overload goes on with no fault.
	judgingShares atomic.Bool
}

// newHost makes the folder, which must not exist, and begins a history in it.
func newHost(weir, dir string, validators int) (*host, error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o700), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	out, err := createHistory(filepath.Join(dir, "history.jsonl"))
	return &host{weir: weir, dir: filepath.Join(dir, "cluster"), out: out, lives: make([]*life, validators)}, err
}

func (h *host) close() error {
	h.kill(h.everyone())
	h.ports.Release()
	return errors.Join(h.out.close(), os.RemoveAll(h.runtimeDir()))
}

// runtimeDir holds a folder for each validator's marker. Only Linux has it, so elsewhere a reboot is a kill.
func (h *host) runtimeDir() string {
	return fmt.Sprintf("/dev/shm/weir-blackbox-%d-%s", os.Getpid(), filepath.Base(h.dir))
}

func (h *host) size() int { return len(h.lives) }

func (h *host) majority() int { return h.size()/2 + 1 }

func name(node int) string { return fmt.Sprintf("v%d", node+1) }

func (h *host) path(node int, file string) string { return filepath.Join(h.dir, name(node), file) }

func (h *host) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, h.weir, args...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+filepath.Join(h.dir, "profile.yaml"), "WEIR_TOKEN="+h.api.token)
	return cmd
}

func (h *host) run(ctx context.Context, args ...string) error {
	if output, err := h.command(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("weir %s: %w: %s", args[0], err, output)
	}
	return nil
}

func (h *host) setUp(ctx context.Context, s settings) error {
	if err := h.layOut(ctx); err != nil {
		return err
	}
	if err := h.start(ctx, h.everyone()); err != nil {
		return err
	}
	if err := h.run(ctx, "found", "--lab", "--max-backlog", strconv.Itoa(s.bound)); err != nil {
		return err
	}
	switch {
	case s.retention:
		return h.run(ctx, "retention", "--max-bytes", "6MiB", "--remember-ids", s.remember)
	case s.maxAge:
		return h.run(ctx, "retention", "--max-age", "1h")
	}
	return nil
}

func (h *host) layOut(ctx context.Context) error {
	base, err := h.ports.ReserveRow(h.size() * portsEach)
	if err != nil {
		return err
	}
	args := []string{"init", "--dir", h.dir, "--no-client-tls", "--lab", "--lab-sync", fmt.Sprintf("%dus", syncMicros), "--lab-mib-per-s", fmt.Sprint(slowDisk)}
	var endpoints []string
	for node := range h.size() {
		address := ports.Address(base + node*portsEach)
		args = append(args, name(node)+"="+address)
		endpoints = append(endpoints, "http://"+address)
	}
	if err := h.run(ctx, args...); err != nil {
		return err
	}
	for node := range h.size() {
		// Small storage units, so that a short run closes files, trims them and flushes the ID index.
		config, err := os.ReadFile(h.path(node, "weir.yaml"))
		if err != nil {
			return err
		}
		config = regexp.MustCompile(`(?m)^lab:\n`).ReplaceAll(config, []byte("lab:\n  segment_bytes: 1048576\n  index_span: 8192\n"))
		if runtime.GOOS == "linux" {
			config = fmt.Appendf(config, "runtime_dir: %s\n", filepath.Join(h.runtimeDir(), name(node)))
		}
		if err := os.WriteFile(h.path(node, "weir.yaml"), config, 0o600); err != nil {
			return err
		}
	}
	profile, err := os.ReadFile(filepath.Join(h.dir, "profile.yaml"))
	if err != nil {
		return err
	}
	token := regexp.MustCompile(`(?m)^token: *(\S+)`).FindSubmatch(profile)
	if token == nil {
		return errors.New("weir init wrote no token in the profile")
	}
	h.api, err = newClient(endpoints, "", string(token[1]))
	return err
}

func (h *host) start(ctx context.Context, nodes []int) error {
	for _, node := range nodes {
		if err := h.spawn(node); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if !await(ctx, time.Minute, func() bool { _, ok := h.api.status(node); return ok }) {
			return fmt.Errorf("%s did not start; see %s", name(node), h.path(node, "output.log"))
		}
	}
	return nil
}

func (h *host) spawn(node int) error {
	output, err := os.OpenFile(h.path(node, "output.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	logged := &countingWriter{file: output}
	cmd := exec.Command(h.weir, "serve", "--config", h.path(node, "weir.yaml"))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr = logged, logged
	started := now()
	if err := cmd.Start(); err != nil {
		return errors.Join(err, output.Close())
	}
	l := &life{process: cmd.Process, ended: make(chan struct{})}
	h.lives[node] = l
	go func() {
		defer close(l.ended)
		defer output.Close()
		exit := cmd.Wait()
		p := process{span: span{started, now()}, Node: node, LogBytes: logged.bytes}
		if !l.killed.Load() {
			p.Crash = fmt.Sprintf("exit: %v", exit)
		}
		h.out.add(history{Processes: []process{p}})
	}()
	return nil
}

type countingWriter struct {
	file  *os.File
	bytes int64
}

func (w *countingWriter) Write(p []byte) (int, error) {
	w.bytes += int64(len(p))
	return w.file.Write(p)
}

func (h *host) kill(nodes []int) { h.end(nodes, syscall.SIGKILL) }

// end signals the nodes, and waits for them to exit.
func (h *host) end(nodes []int, sig os.Signal) {
	for _, node := range nodes {
		if l := h.lives[node]; l != nil {
			l.killed.Store(true)
			_ = l.process.Signal(sig) // one that has exited is in the history as a crash
		}
	}
	for _, node := range nodes {
		if l := h.lives[node]; l != nil {
			<-l.ended
		}
	}
}

func (h *host) signal(nodes []int, sig os.Signal) error {
	for _, node := range nodes {
		if err := h.lives[node].process.Signal(sig); err != nil {
			return fmt.Errorf("%s: %w", name(node), err)
		}
	}
	return nil
}

// setFaults gives the nodes their usual disk and network, as changed by change.
func (h *host) setFaults(nodes []int, change func(*labFaults)) error {
	faults := labFaults{SyncMicros: syncMicros, MiBPerS: slowDisk}
	change(&faults)
	for _, node := range nodes {
		if err := h.api.command(node, "/v1/lab", faults); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) speedUp(nodes []int) error {
	return h.setFaults(nodes, func(f *labFaults) { f.MiBPerS = fastDisk })
}

func (h *host) everyone() []int { return firstNodes(h.size()) }

func firstNodes(count int) []int {
	nodes := make([]int, count)
	for node := range nodes {
		nodes[node] = node
	}
	return nodes
}
