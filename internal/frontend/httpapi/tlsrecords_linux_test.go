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
	"strings"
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
	for name, first := range map[string]string{"in the rounds": rawWrite(goodWrite), "with fasthttp": healthCheck, "lingering": largeWrite} {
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

// corked sends what it was given only when it is read.
type corked struct {
	net.Conn
	unsent []byte
}

func (c *corked) Write(p []byte) (int, error) {
	c.unsent = append(c.unsent, p...)
	return len(p), nil
}

func (c *corked) Read(p []byte) (int, error) {
	_, err := c.Conn.Write(c.unsent)
	if c.unsent = nil; err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// Records of one byte stand for key updates, which package tls cannot send.
func TestTheRoundsGiveLittleTimeToTLSThatHoldsLittleText(t *testing.T) {
	d := openSecured(t, config.Limits{})
	d.fake.Answer.Store(&refused)
	secure := d.client.Transport.(*http.Transport).TLSClientConfig.Clone()
	secure.ServerName = "127.0.0.1"
	conn := tls.Client(&corked{Conn: d.dial("")}, secure)
	c := &caller{conn, t, bufio.NewReader(conn)}
	answered := func() {
		if t.Helper(); c.next().status != refused.HTTPStatus() {
			t.Fatal("a write did not get its answer")
		}
	}
	c.send(rawWrite(goodWrite))
	answered()
	grouped := d.fake.Grouped.Load()
	for _, b := range rawWrite(goodWrite + strings.Repeat(" ", 500)) {
		c.send(string(b))
	}
	if answered(); d.fake.Grouped.Load() != grouped {
		t.Error("one turn read all its records")
	}
	d.cores.behind.Store(-1)
	c.send(rawWrite(goodWrite))
	if answered(); d.cores.behind.Load() >= 0 {
		t.Error("its next write was not read among the suspects")
	}
}
