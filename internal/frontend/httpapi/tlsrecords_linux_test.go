//go:build extras

package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

// cutter pauses after the first bytes of each write, unless that number is zero.
type cutter struct {
	net.Conn
	first int
}

func (c *cutter) Write(p []byte) (int, error) {
	if c.first == 0 {
		return c.Conn.Write(p)
	}
	n, err := c.Conn.Write(p[:c.first])
	if err != nil {
		return n, err
	}
	time.Sleep(20 * time.Millisecond) // for a round to read that part alone
	rest, err := c.Conn.Write(p[n:])
	return n + rest, err
}

// Package tls does not document that it reads on after a temporary error in the middle of a record.
func TestTheRoundsReadATLSRecordThatComesInParts(t *testing.T) {
	d := openSecured(t, config.Limits{})
	secure := d.client.Transport.(*http.Transport).TLSClientConfig.Clone()
	secure.ServerName = "127.0.0.1"
	line := &cutter{Conn: d.dial("")}
	conn := tls.Client(line, secure)
	c := &caller{conn, t, bufio.NewReader(conn)}
	cuts := []int{0, 1, 4, 5, 6, 100} // a record's header has five bytes
	for _, line.first = range cuts {
		if c.send(rawWrite(goodWrite)); c.next().status != http.StatusOK {
			t.Fatalf("a record that was cut after %d bytes was not answered", line.first)
		}
	}
	if grouped := d.fake.Grouped.Load(); int(grouped) < len(cuts)-1 {
		t.Errorf("only %d writes went through the rounds", grouped)
	}
}

// Such a record yields no plain text, with which the time for a request would begin.
func TestATLSRecordThatNeverEndsIsCutOffOnAUsedConnection(t *testing.T) {
	for name, first := range map[string]string{"in the rounds": rawWrite(goodWrite), "with fasthttp": healthCheck} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openSecured(t, config.Limits{})
			slow, idle := d.call(), d.call()
			for _, c := range []*caller{slow, idle} {
				c.send(first)
				c.next()
			}
			line := slow.Conn.(*tls.Conn).NetConn()
			_, err := line.Write([]byte{23, 3, 3, 1, 0, 0}) // the first byte of 256
			check(t, err)
			check(t, line.SetReadDeadline(time.Now().Add(4*headerTimeout)))
			if _, err := io.Copy(io.Discard, line); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("it was not cut off")
			}
			if idle.send(first); idle.next().status != http.StatusOK {
				t.Error("an idle connection was cut off too")
			}
		})
	}
}
