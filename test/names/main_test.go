//go:build extras && linux

package names

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// enter gives the namespace a loopback, and a resolver that asks only the test's name server.
const enter = `set -e
ip link set lo up
settings=$(mktemp)
echo 'nameserver ` + nameServerHost + `' >"$settings"
mount --bind "$settings" /etc/resolv.conf
rm "$settings"
exec "$@"`

// TestMain runs the tests again with a network and mounts of their own.
func TestMain(m *testing.M) {
	if os.Getenv("OWN_NETWORK") != "" {
		os.Exit(clustertest.Main(m))
	}
	again := exec.Command("sh", append([]string{"-c", enter, "sh"}, os.Args...)...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), "OWN_NETWORK=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := again.Run(); again.ProcessState == nil {
		fmt.Println("these tests need root:", err)
		os.Exit(1)
	}
	os.Exit(again.ProcessState.ExitCode())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
