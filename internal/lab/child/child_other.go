//go:build !linux

package child

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// startTied starts cmd beside a shell that kills it once a pipe from this
// process closes. Both get process groups of their own, so that Ctrl-C reaches
// only the parent.
func startTied(cmd *exec.Cmd) (untie func(), err error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	guard := exec.Command("/bin/sh", "-c", `read -r _ || kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := guard.StdinPipe()
	if err == nil {
		err = guard.Start()
	}
	if err != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		return nil, err
	}
	return func() {
		fmt.Fprintln(pipe) // a line, unlike the end of the pipe, lets the guard go quietly
		_ = guard.Wait()
	}, nil
}

// measure returns a process's present memory and its CPU time, or zeros if it is gone.
func measure(pid int) (rssBytes int64, cpu time.Duration) {
	out, _ := exec.Command("ps", "-o", "rss=,time=", "-p", strconv.Itoa(pid)).Output()
	var kib, minutes int64
	var seconds float64
	if _, err := fmt.Sscanf(string(out), "%d %d:%f", &kib, &minutes, &seconds); err != nil {
		return 0, 0
	}
	return kib << 10, time.Duration(minutes)*time.Minute + time.Duration(seconds*float64(time.Second))
}
