//go:build extras

package outbox_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/lab/cluster"
)

// nobody is the number of a user, and of its group.
const nobody = 65534

// dialAsNobody makes a socket that belongs to another user.
func dialAsNobody(_ context.Context, network, address string) (net.Conn, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Setfsuid(nobody); err != nil {
		return nil, err
	}
	conn, err := net.Dial(network, address)
	return conn, errors.Join(err, unix.Setfsuid(0))
}

func TestATokenThatAnotherUserHasHeardIsOfNoUseToThem(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can call as another user")
	}
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	token := filepath.Join(m.dir, "token")
	want := func(status int, method, path string) {
		t.Helper()
		own := m.http.Transport
		defer func() { m.http.Transport = own }()
		m.status()
		m.http.Transport = &http.Transport{DialContext: dialAsNobody, DisableKeepAlives: true}
		if got := m.call(method, path, "pay", nil); got != status {
			t.Errorf("%s %s by another user got %d, want %d", method, path, got, status)
		}
	}
	m.start()
	want(http.StatusUnauthorized, http.MethodPut, "/v1/outbox/a")
	want(http.StatusUnauthorized, http.MethodGet, "/v1/status")
	want(http.StatusOK, http.MethodGet, "/healthz")
	want(http.StatusOK, http.MethodGet, "/metrics")
	if status := m.status(); status.Waiting+status.Committed > 0 {
		t.Errorf("the status is %+v", status)
	}

	restart := func(mode os.FileMode, owner, group int, flags ...string) {
		t.Helper()
		m.kill()
		must(t, errors.Join(os.Chmod(token, mode), os.Chown(token, owner, group)))
		m.start(append(flags, "--token-file", token)...)
	}
	restart(0o600, 0, nobody)
	want(http.StatusUnauthorized, http.MethodPut, "/v1/outbox/a")
	restart(0o640, 0, 0, "--allow-user", "1")
	want(http.StatusUnauthorized, http.MethodPut, "/v1/outbox/a")

	// Nothing shows that this caller has the group, since no process of its user can be seen.
	restart(0o640, 0, 4241)
	want(http.StatusUnauthorized, http.MethodPut, "/v1/outbox/a")

	// Each way of sharing the token lets that user in.
	restart(0o640, 0, nobody)
	want(http.StatusOK, http.MethodPut, "/v1/outbox/b?wait=60s")
	restart(0o600, nobody, 0)
	want(http.StatusOK, http.MethodPut, "/v1/outbox/c?wait=60s")

	// A process may have a group that no database lists.
	const given = 4242
	service := exec.CommandContext(t.Context(), "sleep", "600")
	service.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody, Groups: []uint32{given}}}
	must(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	restart(0o640, 0, given+1)
	want(http.StatusUnauthorized, http.MethodPut, "/v1/outbox/a")
	restart(0o640, 0, given)
	want(http.StatusOK, http.MethodPut, "/v1/outbox/d?wait=60s")
	for _, name := range []string{"65534", "nobody", "any"} {
		restart(0o600, 0, 0, "--allow-user", name)
		want(http.StatusOK, http.MethodPut, "/v1/outbox/"+name+"?wait=60s")
	}
}
