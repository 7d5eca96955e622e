//go:build extras && linux

// Package kubernetes checks deploy/kubernetes without a cluster. It follows the steps
// in the manifests' comments, and runs each container of Weir as a process.
package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// enter makes the pods' network, which leads nowhere else.
const enter = `set -e
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add pods up type bridge
ip address add 192.0.2.254/24 dev pods
exec "$@"`

// TestMain runs the tests again with their own network, mounts and processes, which all end with them.
func TestMain(m *testing.M) {
	if os.Getenv("OWN_NETWORK") != "" {
		os.Exit(m.Run())
	}
	unshare, err := exec.LookPath("unshare")
	if err == nil {
		args := []string{"unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", enter, "sh"}
		err = syscall.Exec(unshare, append(args, os.Args...), append(os.Environ(), "OWN_NETWORK=1"))
	}
	fmt.Println(err)
	os.Exit(1)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
