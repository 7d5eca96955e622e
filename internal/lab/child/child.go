// Package child runs a program again and again for a lab: it starts, pauses and
// kills it, adds up what it used, and notices when it exits unasked.
package child

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// Spec says what to run.
type Spec struct {
	// Name is for error messages.
	Name string
	Path string
	Args []string
	// Env is added to this process's environment.
	Env []string
	// Log is the file that collects the output of every run.
	Log string
	// Crashed is called when the program exits without being asked to.
	Crashed func(error)
}

// Usage is what a program has used over all its runs.
type Usage struct {
	PeakRSSBytes int64
	CPU          time.Duration
	LogBytes     int64
}

// State is what a program is doing.
type State uint8

// The states.
const (
	Down State = iota
	Running
	Paused
)

// Program is safe for concurrent use. Its process never outlives this one.
type Program struct {
	spec Spec

	mu   sync.Mutex
	run  *run  // nil while Down
	past Usage // the CPU of finished runs, and the highest memory seen
}

type run struct {
	process *os.Process
	paused  bool
	asked   bool          // to exit
	stopped chan struct{} // signalled when SIGSTOP has taken effect
	exited  chan struct{}
	status  syscall.WaitStatus // set before exited closes
}

// New returns a program that is Down.
func New(spec Spec) *Program { return &Program{spec: spec} }

// Start starts the program if it is Down.
func (p *Program) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		return nil
	}
	log, err := os.OpenFile(p.spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.spec.Path, p.spec.Args...)
	cmd.Env = append(os.Environ(), p.spec.Env...)
	cmd.Stdout, cmd.Stderr = log, log

	r := &run{stopped: make(chan struct{}, 1), exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux ties a child to the thread that started it, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		untie, err := startTied(cmd)
		r.process = cmd.Process
		started <- err
		if err == nil {
			defer untie()
			p.watch(r)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.spec.Name, err)
	}
	p.run = r
	return nil
}

// watch follows a run to its end. Unlike exec.Cmd.Wait, it also sees a stop.
func (p *Program) watch(r *run) {
	var usage syscall.Rusage
	for {
		_, err := syscall.Wait4(r.process.Pid, &r.status, syscall.WUNTRACED, &usage)
		if err == syscall.EINTR {
			continue
		}
		if err != nil || r.status.Exited() || r.status.Signaled() {
			break
		}
		pause.Wake(r.stopped)
	}
	defer close(r.exited)
	p.mu.Lock()
	p.run = nil
	p.past.CPU += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	asked := r.asked
	_ = r.process.Release() // it fails only on Windows
	p.mu.Unlock()
	if !asked {
		p.spec.Crashed(p.exitError("exited by itself", r.status))
	}
}

// State says what the program is doing.
func (p *Program) State() State {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.run == nil || p.run.asked:
		return Down
	case p.run.paused:
		return Paused
	}
	return Running
}

// PID is the process's, or zero while the program is Down.
func (p *Program) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		return 0
	}
	return p.run.process.Pid
}

// signal lets change update the run, if there is one, and then sends sig.
func (p *Program) signal(sig syscall.Signal, change func(*run)) *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		change(p.run)
		_ = p.run.process.Signal(sig) // it fails only if the process has just exited
	}
	return p.run
}

// end asks the process to exit, and returns its run.
func (p *Program) end(sig syscall.Signal) *run {
	return p.signal(sig, func(r *run) {
		r.asked = true
		p.sample() // the last chance to read its peak
	})
}

// Kill sends SIGKILL to all the programs at once, and waits until they are gone.
func Kill(programs ...*Program) {
	runs := make([]*run, len(programs))
	for i, p := range programs {
		runs[i] = p.end(syscall.SIGKILL)
	}
	for _, r := range runs {
		if r != nil {
			<-r.exited
		}
	}
}

// Stop sends SIGTERM and waits for a clean exit. When ctx ends it kills.
func (p *Program) Stop(ctx context.Context) error {
	r := p.end(syscall.SIGTERM)
	if r == nil {
		return nil
	}
	p.Resume()
	select {
	case <-ctx.Done():
		Kill(p)
		return fmt.Errorf("%s did not stop in time, and was killed: %w", p.spec.Name, ctx.Err())
	case <-r.exited:
	}
	// SIGTERM itself ends a process that has not yet come to handle it.
	if r.status.ExitStatus() != 0 && r.status.Signal() != syscall.SIGTERM {
		return p.exitError("did not stop cleanly", r.status)
	}
	return nil
}

// Pause sends SIGSTOP, and returns once every thread has stopped.
func (p *Program) Pause() {
	var wasPaused bool
	r := p.signal(syscall.SIGSTOP, func(r *run) { wasPaused, r.paused = r.paused, true })
	if r != nil && !wasPaused {
		select {
		case <-r.stopped:
		case <-r.exited:
		}
	}
}

// Resume undoes Pause. It must not be called while Pause is waiting.
func (p *Program) Resume() { p.signal(syscall.SIGCONT, func(r *run) { r.paused = false }) }

// Usage includes the run in progress.
func (p *Program) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	cpu := p.sample()
	usage := p.past
	usage.CPU += cpu
	if info, err := os.Stat(p.spec.Log); err == nil {
		usage.LogBytes = info.Size()
	}
	return usage
}

// sample notes the present run's memory and returns its CPU time. The figure in
// a child's rusage will not do: on Linux it includes the parent's memory.
func (p *Program) sample() time.Duration {
	if p.run == nil {
		return 0
	}
	rss, cpu := measure(p.run.process.Pid)
	p.past.PeakRSSBytes = max(p.past.PeakRSSBytes, rss)
	return cpu
}

func (p *Program) exitError(what string, status syscall.WaitStatus) error {
	how := fmt.Sprintf("status %d", status.ExitStatus())
	if status.Signaled() {
		how = status.Signal().String()
	}
	return fmt.Errorf("%s %s (%s); from %s:\n%s", p.spec.Name, what, how, p.spec.Log, p.lastOutput())
}

// lastOutput returns the end of the log, or the start of a panic near its end.
func (p *Program) lastOutput() string {
	const searched, shown = 1 << 20, 4 << 10
	log, err := os.Open(p.spec.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	if _, err := log.Seek(-searched, io.SeekEnd); err != nil {
		_, _ = log.Seek(0, io.SeekStart) // the log is shorter than that
	}
	raw, err := io.ReadAll(log)
	if err != nil {
		return err.Error()
	}
	text := "\n" + string(raw)
	start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: "), strings.LastIndex(text, "\nWARNING: DATA RACE"))
	if start < 0 {
		start = max(len(text)-shown, 0)
		start += max(strings.IndexByte(text[start:], '\n'), 0)
	}
	return strings.TrimSpace(text[start:min(start+shown, len(text))])
}

// OwnUsage is that of this process.
func OwnUsage() (usage Usage) {
	usage.PeakRSSBytes, usage.CPU = measure(os.Getpid())
	return usage
}
