//go:build extras

package outbox_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/lab/cluster"
)

// dialAsNobody makes a socket that belongs to another user.
func dialAsNobody(_ context.Context, network, address string) (net.Conn, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Setfsuid(65534); err != nil {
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

	// Either way of sharing the token lets others in.
	m.kill()
	m.start("--token-file", token)
	want(http.StatusOK, http.MethodPut, "/v1/outbox/b?wait=60s")
	m.kill()
	must(t, os.Chmod(token, 0o640))
	m.start()
	want(http.StatusOK, http.MethodPut, "/v1/outbox/c?wait=60s")
}
