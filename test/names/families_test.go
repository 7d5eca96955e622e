//go:build extras && linux

package names

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// getent prints one family's answer, with no error, when the question for the other fails.
func TestNginxKeepsAFamilyOfAddressesUntilItsNameMoves(t *testing.T) {
	folder := t.TempDir()
	save := func(name, text string) { must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o700)) }
	save("getent", "#!/bin/sh\ncat answer\n")
	save("nginx", "#!/bin/sh\ntrap '' HUP\nln -s \"$2\" copy\nexec sleep 100\n")
	save("nginx.conf", "server weir.test:1;\n")
	script, err := filepath.Abs("../../deploy/nginx-by-name")
	must(t, err)
	proxy := exec.Command(script, "nginx.conf")
	proxy.Dir, proxy.Env = folder, append(os.Environ(), "PATH="+folder+":"+os.Getenv("PATH"))
	must(t, proxy.Start())
	defer func() { _, _ = proxy.Process.Signal(syscall.SIGTERM), proxy.Wait() }()
	servers := func() string {
		text, _ := os.ReadFile(filepath.Join(folder, "copy")) // which is missing at first
		return strings.NewReplacer("server ", "", ":1;\n", " ").Replace(string(text))
	}
	for _, step := range []struct{ answer, want string }{
		{"127.0.0.2\n::1\n", "127.0.0.2 [::1] "},
		{"::1\n", "127.0.0.2 [::1] "},
		{"127.0.0.2\n", "127.0.0.2 [::1] "},
		{"127.0.0.3\n127.0.0.4\n", "127.0.0.3 127.0.0.4 "},
		{"127.0.0.3\n", "127.0.0.3 "},
	} {
		save("answer", step.answer)
		time.Sleep(2500 * time.Millisecond) // two rounds, in which a wrong change would show
		for began := time.Now(); servers() != step.want; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("after the answer %q, nginx has %q", step.answer, servers())
			}
		}
	}
}
