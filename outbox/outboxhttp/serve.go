package outboxhttp

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/outbox"
)

const (
	minTokenBytes = 16
	stopWithin    = 5 * time.Second
)

// Serve answers on the listener until ctx ends or the outbox stops. It does not
// close the outbox.
func Serve(ctx context.Context, listener net.Listener, box *outbox.Outbox, token string) error {
	return serve(ctx, listener, newHandler(box, token))
}

// ServeOwnUser is ServeUsers for a token that no other user is meant to have.
func ServeOwnUser(ctx context.Context, listener net.Listener, box *outbox.Outbox, token string) error {
	return ServeUsers(ctx, listener, box, token, Users{})
}

// ServeUsers is Serve for some users only. While an outbox is down, any user can listen on its port and hear the
// token. So on Linux, at a loopback address, the token counts only from those who are meant to have it, except for /metrics.
func ServeUsers(ctx context.Context, listener net.Listener, box *outbox.Outbox, token string, users Users) error {
	h := newHandler(box, token)
	if address, ok := listener.Addr().(*net.TCPAddr); ok && address.IP.IsLoopback() {
		if err := checkOwnersAreKnown(address.AddrPort().Addr()); err == nil {
			h.users = &users
		} else {
			slog.Warn("this system does not say which user calls, so any who learns the token can use it; a unix socket is safer", "error", err)
		}
	}
	return serve(ctx, listener, h)
}

func serve(ctx context.Context, listener net.Listener, h *handler) error {
	ctx, stop := context.WithCancel(ctx) // which also ends the requests that wait
	defer stop()
	room, err := limits.ShareDescriptors()
	if err != nil {
		return err
	}
	h.budget.CapConnections(room.Callers(), room.Visitors)
	server := &http.Server{
		Handler:           h,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withCaller,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       limits.ReceiveTimeout, // which ends with the body, before any wait
		IdleTimeout:       limits.IdleTimeout,
		MaxHeaderBytes:    16 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(callers{h.budget.Listen(listener, room.Visitors)}) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	case <-h.box.Done():
	}
	stop()
	patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopWithin)
	defer cancel()
	_ = server.Shutdown(patience) // a caller that is cut off asks again
	return server.Close()
}

// LoadToken returns the token in a file. If there is no such file, it makes one
// that only its owner can read.
func LoadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Another outbox may be making the same file, and the first one's token counts.
		if err = atomicfile.Create(path, []byte(rand.Text()+"\n"), 0o600); err == nil || errors.Is(err, fs.ErrExist) {
			text, err = os.ReadFile(path)
		}
	}
	if err != nil {
		return "", err
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if info.Mode().Perm()&0o006 != 0 {
		return "", fmt.Errorf("every user of this machine has access to %s; run chmod o-rw on it", path)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if len(token) < minTokenBytes || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must hold one word of at least %d ASCII characters; delete it to have a token made", path, minTokenBytes)
	}
	return token, nil
}
