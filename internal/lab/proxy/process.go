package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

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
)

const startTimeout = 30 * time.Second

// Options describes one proxy process.
type Options struct {
	Kind Kind // default Builtin
	// Binary is the weir program, which holds the builtin proxy.
	Binary string
	// Dir is the proxy's own folder, for its configuration and output.
	Dir string
	// Upstreams are host:port addresses.
	Upstreams []string
	// Threads defaults to 1, which is the cheapest for each request.
	// Nginx always has one.
	Threads int
}

// Process is a proxy that keeps its address when it is killed and restarted.
type Process struct {
	address string
	ports   ports.Set
	program *child.Program
	// failed ends, with the reason as its cause, if the process exits unasked.
	failed context.Context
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
	spec, err := o.prepare(p.address)
	if err != nil {
		p.ports.Release()
		return nil, err
	}
	p.failed, spec.Crashed = context.WithCancelCause(context.Background())
	p.program = child.New(spec)
	if err := p.Restart(ctx); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// prepare writes the proxy's configuration and says how to run it.
func (o Options) prepare(listen string) (child.Spec, error) {
	if len(o.Upstreams) == 0 {
		return child.Spec{}, errNoUpstreams
	}
	dir, err := filepath.Abs(o.Dir)
	if err := cmp.Or(err, os.MkdirAll(dir, 0o700)); err != nil {
		return child.Spec{}, err
	}
	kind, threads := cmp.Or(o.Kind, Builtin), max(o.Threads, 1)
	spec := child.Spec{Name: fmt.Sprintf("the %s proxy at %s", kind, listen), Log: filepath.Join(dir, "proxy.log")}
	path, config := filepath.Join(dir, "proxy.conf"), ""
	switch kind {
	case Builtin:
		spec.Path, spec.Env = o.Binary, []string{fmt.Sprint("GOMAXPROCS=", threads)}
		spec.Args = []string{"proxy", "--listen", listen, "--upstreams", strings.Join(o.Upstreams, ",")}
		return spec, nil
	case Nginx:
		spec.Args, config = []string{"-p", dir, "-c", path, "-e", "stderr"}, nginxConfig(listen, o.Upstreams)
	case HAProxy:
		spec.Args, config = []string{"-db", "-f", path}, haproxyConfig(listen, o.Upstreams, threads)
	default:
		return child.Spec{}, fmt.Errorf("unknown proxy %q; want %s, %s or %s", kind, Builtin, Nginx, HAProxy)
	}
	if spec.Path, err = exec.LookPath(string(kind)); err != nil {
		return child.Spec{}, fmt.Errorf("install %s, or use the builtin proxy: %w", kind, err)
	}
	return spec, os.WriteFile(path, []byte(config), 0o600)
}

// Addr is the host:port that gateways dial.
func (p *Process) Addr() string { return p.address }

// Kill sends SIGKILL and waits until the process is gone.
func (p *Process) Kill() { child.Kill(p.program) }

// Restart starts the process if it is down, and waits until it listens.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.program.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.address)
		if err == nil {
			return conn.Close()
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

// Usage is what the proxy has used over all its runs.
func (p *Process) Usage() child.Usage { return p.program.Usage() }

// Err is not nil once the process has exited without being asked to.
func (p *Process) Err() error { return context.Cause(p.failed) }

// Close kills the process and frees its port.
func (p *Process) Close() {
	p.Kill()
	p.ports.Release()
}
