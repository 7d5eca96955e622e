package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Postgres starts a server that lasts for the test, and returns its connection string. It listens
// only on a socket in its own folder, and may take a moment to do so.
func Postgres(t *testing.T) string {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, err := os.MkdirTemp("", "pg") //nolint:usetesting // a socket's path must be short, and open to another user
	must(err)
	t.Cleanup(func() { must(os.RemoveAll(dir)) })
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(name, append(args, "-D", filepath.Join(dir, "data"))...)
		if cmd.Dir = dir; os.Getuid() == 0 { // which PostgreSQL refuses
			const nobody = 65534
			must(os.Chown(dir, nobody, nobody))
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		}
		return cmd
	}
	if output, err := command("initdb", "--no-sync", "--auth=trust", "--username=books").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := command("postgres", "-F", "-h", "", "-k", dir)
	must(server.Start())
	t.Cleanup(func() {
		must(server.Process.Signal(os.Interrupt))
		must(server.Wait())
	})
	return "user=books dbname=postgres host=" + dir
}
