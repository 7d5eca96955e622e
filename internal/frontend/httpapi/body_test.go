package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// A route that read its body would wait for the rest, and would hold it all outside the budget.
func TestNoRouteReadsTheBodyOfAGet(t *testing.T) {
	d := open(t, config.Limits{})
	paths := []string{profilePrefix}
	for path, r := range d.routes {
		if r.method == http.MethodGet {
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		header := fmt.Sprintf("GET %s HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", path, adminToken, 1<<30)
		c := d.dial(header + strings.Repeat(" ", 2*prefetchBytes))
		check(t, c.SetReadDeadline(time.Now().Add(headerTimeout/2)))
		response, err := http.ReadResponse(bufio.NewReader(c), nil)                                         //nolint:bodyclose // a tail's never ends
		if err != nil || response.StatusCode >= http.StatusInternalServerError != (path == api.PathSpare) { // the fake has no voter to spare
			t.Errorf("%s: got %v, %v", path, response, err)
		}
		c.Close()
	}
}

func TestAnIdleConnectionIsStillToldToContinue(t *testing.T) {
	d := open(t, config.Limits{})
	hasty := New(d.fake, d.Options)
	hasty.http.WriteTimeout = 200 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() { _ = hasty.Serve(listener) }()
	t.Cleanup(func() { check(t, hasty.Shutdown(context.Background())) })
	d.addr = listener.Addr().String()

	c := d.dial(writeHeader(len(goodWrite)) + goodWrite)
	readAnswer(t, c)
	time.Sleep(2 * hasty.http.WriteTimeout)
	_, err = io.WriteString(c, strings.Replace(writeHeader(len(goodWrite)), "\r\n", "\r\nExpect: 100-continue\r\n", 1))
	check(t, err)
	if line, err := bufio.NewReader(c).ReadString('\n'); !strings.Contains(line, "100 Continue") {
		t.Errorf("got %q, %v", line, err)
	}
}
