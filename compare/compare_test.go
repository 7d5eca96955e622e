package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/compare/internal/report"
	"github.com/weirlog/weir/internal/lab/ports"
)

// programs holds the real servers.
var programs string

func TestMain(m *testing.M) { os.Exit(withPrograms(m)) }

func withPrograms(m *testing.M) int {
	var err error
	if programs, err = os.MkdirTemp("", "compare-programs-"); err != nil {
		fmt.Println(err)
		return 1
	}
	defer os.RemoveAll(programs)
	if output, err := exec.Command("./build", programs).CombinedOutput(); err != nil {
		fmt.Printf("%v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// compare runs the program in dir.
func compare(t *testing.T, dir string, args ...string) (stdout string, err error) {
	cmd := exec.CommandContext(t.Context(), filepath.Join(programs, "compare"), args...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr = dir, &stderr
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("compare %s: %w\n%s", args[0], err, &stderr)
	}
	return string(output), err
}

func TestEveryModeCommitsAndReadsBack(t *testing.T) {
	t.Parallel()
	smoke, err := filepath.Abs("plans/smoke.yaml")
	if err != nil {
		t.Fatal(err)
	}
	trials, err := plan.Read(smoke)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if _, err := compare(t, dir, "local", smoke, "--servers", "3"); err != nil {
		t.Fatal(err)
	}
	results, err := report.Read(filepath.Join(dir, "results.jsonl"))
	if err != nil || len(results.Runs) != len(trials) {
		t.Fatalf("got %d runs of %d: %v", len(results.Runs), len(trials), err)
	}
	for _, run := range results.Runs {
		// One record is the probe that comes before the check.
		if run.Err() != nil || run.Check.Stored <= 1 {
			t.Errorf("%s %s: %+v, %v", run.Trial.System, run.Trial.Mode, run.Check, run.Err())
		}
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "compare-*")); len(left) > 0 {
		t.Errorf("data was left in %v", left)
	}
}

func TestServeAndDriveMeetByTheClock(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var reserved ports.Set
	defer reserved.Release()
	if _, err := layOutLocally(filepath.Join(dir, "weir-cluster"), 1, &reserved); err != nil {
		t.Fatal(err)
	}
	text := "trials: [{system: weir, mode: stream, spare: 20s, loads: [{window: 4, for: 1s}]}]"
	if err := os.WriteFile(filepath.Join(dir, "plan.yaml"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	start := strconv.FormatInt(time.Now().Unix()+1, 10)
	var machines errgroup.Group
	for _, role := range [][]string{{"serve", "--name", "v1", "--out", "v1.jsonl"}, {"drive", "--out", "driver.jsonl"}} {
		machines.Go(func() error {
			_, err := compare(t, dir, append(role, "plan.yaml", "--start", start)...)
			return err
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	table, err := compare(t, dir, "report", "driver.jsonl", "v1.jsonl")
	if err != nil || !strings.Contains(table, "| 1 of 1 |") || strings.Contains(table, "| - |") {
		t.Errorf("%v\n%s", err, table)
	}
}

// Only a floor is asserted, which no machine can be too slow for.
func TestTheSlowDiskChargesForUnsyncedBytes(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--only-appends=false", "--only-appends=true", "--sync=1s --mib-per-s=0"} {
		began := time.Now()
		if _, err := compare(t, t.TempDir(), strings.Fields("slowdisk "+flag+" dd if=/dev/zero of=file bs=1M count=11 conv=fdatasync")...); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took < time.Second {
			t.Errorf("%s: 11 MiB took only %v", flag, took)
		}
	}
}
