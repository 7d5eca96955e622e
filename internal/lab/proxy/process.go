package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/ports"
)

// Kind is which program does the proxying.
type Kind string

// The kinds. Nginx and HAProxy are found on PATH.
const (
	Builtin Kind = "builtin"
	Nginx   Kind = "nginx"
	HAProxy Kind = "haproxy"
	Edge    Kind = "edge"
)

const startTimeout = 30 * time.Second

// Options describes one proxy process.
type Options struct {
	Kind Kind // default Builtin
	// Binary is the weir program, which holds the builtin proxy and the edge.
	Binary string
	// Dir is the proxy's own folder, for its configuration and output.
	Dir string
	// Upstreams are host:port addresses.
	Upstreams []string
	// Profile takes their place for an edge, which uses no other validators if OnlyListed is set.
	Profile    config.Profile
	OnlyListed bool
	// Threads defaults to an eighth of the cores, from 1 to 3. One carries about
	// 20,000 requests a second, and each one more makes every request dearer.
	Threads int
	// edits are a test's further changes to a shipped configuration.
	edits []edit
}

// Process is a proxy that keeps its address when it is killed and restarted.
type Process struct {
	address string
	trust   *tls.Config // nil for plain text
	ports   ports.Set
	workers []worker
	// failed ends, with the reason as its cause, if the process exits unasked.
	failed context.Context
}

// worker is one of a proxy's processes. Only nginx has more than one.
type worker struct {
	*child.Program
	// bound is a file that the worker writes once it listens, if it shares its port.
	bound string
}

// Start runs a proxy on a free loopback port, and waits until it listens.
// The caller must Close it.
func Start(ctx context.Context, o Options) (*Process, error) {
	p := new(Process)
	port, err := p.ports.Reserve(0)
	if err != nil {
		return nil, err
	}
	p.address = ports.Address(port)
	if err = p.prepare(o); err == nil {
		err = p.Restart(ctx)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// prepare writes the proxy's configuration and sets up its workers.
func (p *Process) prepare(o Options) error {
	if len(o.Upstreams)+len(o.Profile.Endpoints) == 0 {
		return errNoUpstreams
	}
	dir, err := filepath.Abs(o.Dir)
	if err := cmp.Or(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	kind, threads := cmp.Or(o.Kind, Builtin), cmp.Or(o.Threads, min(max(runtime.GOMAXPROCS(0)/8, 1), 3))
	spec := child.Spec{Name: fmt.Sprintf("the %s proxy at %s", kind, p.address), Path: string(kind), Log: filepath.Join(dir, "proxy.log")}
	p.failed, spec.Crashed = context.WithCancelCause(context.Background())
	add := func(bound string, args ...string) {
		spec.Args = args
		p.workers = append(p.workers, worker{child.New(spec), bound})
	}

	path := filepath.Join(dir, "proxy.conf")
	var config string
	switch kind {
	case Builtin:
		spec.Path, spec.Env = o.Binary, []string{fmt.Sprint("GOMAXPROCS=", threads+1)} // one to accept and dial
		add("", "proxy", "--threads", fmt.Sprint(threads), "--listen", p.address, "--upstreams", strings.Join(o.Upstreams, ","))
		return nil
	case Edge:
		args, err := p.prepareEdge(dir, o)
		spec.Path, spec.Env = o.Binary, []string{fmt.Sprint("GOMAXPROCS=", cmp.Or(o.Threads, threads+1)), "WEIR_LOG_ID="}
		add("", args...)
		return err
	case Nginx:
		config = nginxConfig(p.address, o.Upstreams)
		for i := range threads {
			name := fmt.Sprintf("nginx-%d.pid", i)
			add(filepath.Join(dir, name), "-p", dir, "-c", path, "-e", "stderr", "-g", "pid "+name+";")
		}
	case HAProxy:
		config = haproxyConfig(p.address, o.Upstreams, threads)
		add("", "-db", "-f", path)
	default:
		return fmt.Errorf("unknown proxy %q; want %s, %s, %s or %s", kind, Builtin, Nginx, HAProxy, Edge)
	}
	if _, err := exec.LookPath(spec.Path); err != nil {
		return fmt.Errorf("install %s, or use the builtin proxy: %w", kind, err)
	}
	return os.WriteFile(path, []byte(apply(config, o.edits...)), 0o600)
}

// Addr is the host:port that gateways dial.
func (p *Process) Addr() string { return p.address }

// Kill sends SIGKILL and waits until the proxy is gone.
func (p *Process) Kill() {
	for _, w := range p.workers {
		child.Kill(w.Program)
		os.Remove(w.bound)
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() {
	for _, w := range p.workers {
		w.Pause()
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() {
	for _, w := range p.workers {
		w.Resume()
	}
}

// Restart starts the proxy if it is down, and waits until it listens.
func (p *Process) Restart(ctx context.Context) error {
	for _, w := range p.workers {
		if err := w.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := p.probe(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-p.failed.Done():
			return p.Err()
		case <-ctx.Done():
			return fmt.Errorf("wait for the proxy: %w", errors.Join(ctx.Err(), err))
		case <-time.After(5 * time.Millisecond):
		}
	}
}

func (p *Process) probe(ctx context.Context) error {
	for _, w := range p.workers {
		if _, err := os.Stat(w.bound); w.bound != "" && err != nil {
			return err
		}
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// Usage is what the proxy has used over all its runs.
func (p *Process) Usage() (total child.Usage) {
	for _, w := range p.workers {
		usage := w.Usage()
		total.CPU += usage.CPU
		total.PeakRSSBytes += usage.PeakRSSBytes
		total.LogBytes = usage.LogBytes // they share the file
	}
	return total
}

// Err is not nil once the process has exited without being asked to.
func (p *Process) Err() error { return context.Cause(p.failed) }

// Close kills the process and frees its port.
func (p *Process) Close() {
	p.Kill()
	p.ports.Release()
}
