//go:build extras

package layout_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// operator types commands in one folder.
type operator struct {
	t          *testing.T
	ports      ports.Set
	validators []*child.Program
}

func (o *operator) weir(args ...string) string {
	o.t.Helper()
	output, err := exec.Command(clustertest.Binary(o.t), args...).CombinedOutput()
	if err != nil {
		o.t.Fatalf("weir %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return string(output)
}

// follow runs the commands that a step printed, and nothing else.
func (o *operator) follow(printed string) {
	for line := range strings.Lines(printed) {
		switch words := strings.Fields(line); {
		case strings.HasPrefix(line, "    export "):
			name, value, _ := strings.Cut(words[1], "=")
			o.t.Setenv(name, value)
		case strings.HasPrefix(line, "    weir serve "):
			p := child.New(child.Spec{
				Name: line, Path: clustertest.Binary(o.t), Args: words[1 : len(words)-1], // less the &
				Log: filepath.Join(o.t.TempDir(), "log"), Crashed: func(err error) { o.t.Error(err) },
			})
			o.t.Cleanup(func() { child.Kill(p) })
			o.validators = append(o.validators, p)
			o.restart(p)
		case strings.HasPrefix(line, "    weir "):
			o.weir(words[1:]...)
		}
	}
}

func (o *operator) restart(p *child.Program) {
	if err := p.Stop(o.t.Context()); err != nil {
		o.t.Fatal(err)
	}
	if err := p.Start(); err != nil {
		o.t.Fatal(err)
	}
}

// awaitListener gives a validator the moment to start that a person's typing would.
func (o *operator) awaitListener(address string) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
			return
		} else if time.Now().After(deadline) {
			o.t.Fatal(err)
		}
	}
}

// place reserves three ports in a row, and returns an argument for init.
func (o *operator) place(name string) string {
	port, err := o.ports.ReserveRow(3)
	if err != nil {
		o.t.Fatal(err)
	}
	return fmt.Sprint(name, "=", ports.Address(port))
}

func TestPrintedStepsMakeAClusterThatGrowsAndChangesItsCA(t *testing.T) {
	clustertest.Binary(t) // built from inside the module
	t.Chdir(t.TempDir())
	t.Setenv("HOME", t.TempDir())
	o := &operator{t: t}
	t.Cleanup(o.ports.Release)

	o.follow(o.weir("init", o.place("v1"), o.place("v2"), o.place("v3")))
	o.weir("serve", "--check", "--config", "weir-cluster/v1/weir.yaml")
	o.weir("gateway", "keygen", "shop")
	o.weir("gateway", "add", "shop", "--key", "shop.key")
	o.weir("write", "--key", "shop.key", "before")

	for _, step := range []string{"add-ca", "renew", "drop-old-ca"} {
		o.weir("certs", step)
	}
	// Only v3 restarts, so it can join only if the others read their new files.
	o.restart(o.validators[2])
	fourth := o.place("v4")
	o.follow(o.weir("init", "--add", fourth))
	o.weir("write", "--key", "shop.key", "--grpc", "after")
	_, address, _ := strings.Cut(fourth, "=")
	o.awaitListener(address)
	if got := o.weir("read", "--endpoint", "https://"+address, "--timeout", "1m"); !strings.Contains(got, "before") || !strings.Contains(got, "after") {
		t.Errorf("v4 has:\n%s", got)
	}
}
