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
	"sync"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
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
	os.Exit(clustertest.Main(m))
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

// failingRead joins File.ReadAt, which then fails while the file in $NO_READS exists.
const failingRead = `
	if path := Getenv("NO_READS"); path != "" && syscall.Access(path, 0) == nil {
		return 0, f.wrapErr("read", syscall.EIO)
	}`

// building lets one test compile, and the others find its work in Go's cache.
var building sync.Mutex

// build makes weir from unchanged sources, but with a time.Now that the file in $SKEW_FILE can shift, and reads that can fail.
func build(t *testing.T) string {
	building.Lock()
	defer building.Unlock()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	must(t, err)
	dir, std := t.TempDir(), filepath.Join(strings.TrimSpace(string(root)), "src")
	replaced := map[string]string{}
	put := func(file, text string) {
		replaced[filepath.Join(std, file)] = filepath.Join(dir, filepath.Base(file))
		must(t, os.WriteFile(filepath.Join(dir, filepath.Base(file)), []byte(text), 0o600))
	}
	extend := func(file, line, more string) {
		text, err := os.ReadFile(filepath.Join(std, file))
		if must(t, err); !strings.Contains(string(text), line) {
			t.Fatalf("%s no longer has the line %q", file, line)
		}
		put(file, strings.Replace(string(text), line, line+more, 1))
	}
	extend("time/time.go", "sec, nsec, mono := runtimeNow()", "; sec += skew.Load()")
	put("time/skew.go", fmt.Sprintf(skewedClock, skewBase))
	extend("os/file.go", "func (f *File) ReadAt(b []byte, off int64) (n int, err error) {", failingRead)
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replaced})
	must(t, errors.Join(err, os.WriteFile(dir+"/overlay", overlay, 0o600)))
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
