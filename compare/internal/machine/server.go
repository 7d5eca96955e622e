// Package machine runs one server for one trial, and records the CPU that it uses.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/compare/internal/slowdisk"
	"github.com/weirlog/weir/compare/internal/system"
	"github.com/weirlog/weir/internal/operator/layout"
)

const sampleEvery = 100 * time.Millisecond

// Machine is where servers run.
type Machine struct {
	Cluster *layout.Folder
	// Programs holds weir, nats-server and etcd.
	Programs string
	// Kafka is the top folder of a distribution of Kafka, if the user has one.
	Kafka string
	// Data gets a new folder for each server, which is removed afterwards.
	Data string
	// Log collects the servers' output.
	Log io.Writer
}

// Check fails if trials need a Kafka that is not there, so that a long plan does not stop halfway.
func (m Machine) Check(trials []plan.Trial) error {
	if !slices.ContainsFunc(trials, func(t plan.Trial) bool { return t.System == plan.Kafka }) {
		return nil
	}
	if m.Kafka == "" {
		return errors.New("the plan runs Kafka: unpack a release from kafka.apache.org, and name its folder with --kafka or KAFKA_HOME")
	}
	for _, script := range []string{system.KafkaStorage, system.KafkaServer} {
		if _, err := exec.LookPath(filepath.Join(m.Kafka, script)); err != nil {
			return fmt.Errorf("--kafka: %s holds no Kafka: %w", m.Kafka, err)
		}
	}
	return nil
}

func (m Machine) folderOf(s plan.System) string {
	if s == plan.Kafka {
		return m.Kafka
	}
	return m.Programs
}

// Serve runs member's server until ctx ends. It is an error if it exits sooner.
func (m Machine) Serve(ctx context.Context, trial plan.Trial, member layout.Member) (Usage, error) {
	usage := Usage{Server: member.Name}
	dir, err := os.MkdirTemp(m.Data, "compare-")
	if err != nil {
		return usage, err
	}
	defer os.RemoveAll(dir)
	if dir, err = filepath.Abs(dir); err != nil {
		return usage, err
	}
	command, err := system.For(trial, m.Cluster).Command(member, dir)
	if err != nil {
		return usage, err
	}
	program := func(ctx context.Context, name string, args []string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, filepath.Join(m.folderOf(trial.System), name), args...)
		cmd.Env = slices.Concat(os.Environ(), command.Env, trial.Env)
		cmd.Stdout, cmd.Stderr = m.Log, m.Log
		return cmd
	}
	if len(command.Prepare) > 0 {
		if err := program(ctx, command.Prepare[0], command.Prepare[1:]).Run(); err != nil {
			return usage, fmt.Errorf("%s on %s: %w", command.Prepare[0], member.Name, err)
		}
	}
	// The loop below ends the server, after a last sample.
	cmd := program(context.WithoutCancel(ctx), command.Program, command.Args)
	var disk *slowdisk.Disk
	if speed, slowed := trial.DiskSpeed(); slowed {
		disk = &slowdisk.Disk{Speed: speed}
	}
	exited, err := Start(cmd, disk, command.OnlyAppends)
	if err != nil {
		return usage, err
	}
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		usage.sample(cmd.Process.Pid)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			usage.sample(cmd.Process.Pid)
			_ = cmd.Process.Kill() // it fails only if the process has just exited
			<-exited
			return usage, nil
		case <-exited:
			return usage, fmt.Errorf("%s on %s ended by itself: %s", command.Program, member.Name, cmd.ProcessState)
		}
	}
}

// Start starts cmd, on disk unless that is nil. The channel closes once
// cmd.ProcessState is set. The process never outlives this one.
func Start(cmd *exec.Cmd, disk *slowdisk.Disk, onlyAppends bool) (exited <-chan struct{}, err error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, done := make(chan error), make(chan struct{})
	go func() {
		// The filter and the death signal both belong to the thread, which ends with this goroutine.
		runtime.LockOSThread()
		var err error
		if disk != nil {
			err = disk.Attach(onlyAppends)
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState says more
			close(done)
		}
	}()
	return done, <-started
}

// Usage is the CPU that one server's process had used, at each of many times.
type Usage struct {
	Server  string   `json:"server"`
	Samples []Sample `json:"samples"`
}

// Sample is user and system time so far.
type Sample struct {
	At      time.Time `json:"at"`
	Seconds float64   `json:"cpu_s"`
}

// sample adds nothing if the process has just gone.
func (u *Usage) sample(pid int) {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			u.Samples = append(u.Samples, Sample{time.Now(), stat.CPUTime()})
		}
	}
}

// Between returns the CPU seconds used in a stretch of time, if the samples span it.
func (u Usage) Between(from, to time.Time) (seconds float64, ok bool) {
	before, okBefore := u.at(from)
	after, okAfter := u.at(to)
	return after - before, okBefore && okAfter
}

func (u Usage) at(t time.Time) (seconds float64, ok bool) {
	for i := 1; i < len(u.Samples); i++ {
		if a, b := u.Samples[i-1], u.Samples[i]; !t.Before(a.At) && t.Before(b.At) {
			return a.Seconds + (b.Seconds-a.Seconds)*float64(t.Sub(a.At))/float64(b.At.Sub(a.At)), true
		}
	}
	return 0, false
}
