//go:build extras && linux

package outbox

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

var (
	seeds  = flag.Int("seeds", 2, "how many seeds to play")
	first  = flag.Int("first", 0, "the first seed")
	source = flag.String("source", "../..", "the checkout from which to build weir")

	// canMount says that this process has mounts of its own, and so can make small disks.
	canMount = os.Getenv("OWN_MOUNTS") != ""
)

// TestMain runs the tests again with mounts of their own, if the system allows that.
func TestMain(m *testing.M) {
	if !canMount {
		again := exec.Command("/proc/self/exe", os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), "OWN_MOUNTS=1"), os.Stdout, os.Stderr
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if _ = again.Run(); again.ProcessState != nil {
			os.Exit(again.ProcessState.ExitCode())
		}
	}
	os.Exit(m.Run())
}

// skewedClock joins package time. It follows the length of a file, which gives seconds past skewBase.
const skewedClock = `package time

import ("sync/atomic"; "syscall")

var skew atomic.Int64

func init() {
	if path, ok := syscall.Getenv("SKEW_FILE"); ok {
		read := func() {
			var file syscall.Stat_t
			if syscall.Stat(path, &file) == nil { skew.Store(file.Size - %d) }
		}
		read()
		go func() { for { Sleep(10 * Millisecond); read() } }()
	}
}
`

const skewBase = 1 << 30

// build makes weir from unchanged sources, but with a time.Now that the file in $SKEW_FILE can shift.
func build(t *testing.T) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	must(t, err)
	dir, std := t.TempDir(), filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	text, err := os.ReadFile(std + "/time.go")
	must(t, err)
	const reading = "sec, nsec, mono := runtimeNow()"
	if !strings.Contains(string(text), reading) {
		t.Fatalf("time.Now no longer has the line %q", reading)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {std + "/time.go": dir + "/time.go", std + "/skew.go": dir + "/skew.go"}})
	must(t, errors.Join(err, os.WriteFile(dir+"/overlay", overlay, 0o600),
		os.WriteFile(dir+"/time.go", []byte(strings.Replace(string(text), reading, reading+"; sec += skew.Load()", 1)), 0o600),
		os.WriteFile(dir+"/skew.go", fmt.Appendf(nil, skewedClock, skewBase), 0o600)))
	if output, err := exec.Command("go", "build", "-C", *source, "-overlay", dir+"/overlay", "-o", dir+"/weir", "./cmd/weir").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir + "/weir"
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
