//go:build extras && linux

package floods

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/weirlog/weir/api/weirpb"
)

const (
	// connectionKiB is the most that docs/configuration.md allows for one.
	connectionKiB = 120
	// callKiB is about twice what an idle call takes, for the garbage.
	callKiB   = 64
	stallWait = 30 * time.Second
)

func TestHalfSentHandshakesTakeLittleMemory(t *testing.T) {
	const crowd = 2000
	for _, name := range []string{"validator,http", "validator,grpc", "validator,kafka", "edge,http", "edge,grpc"} {
		t.Run(name, func(t *testing.T) {
			p, half := openPort(t, name), halfAHandshake(t)
			p.wantWithin(t, crowd*connectionKiB>>10, func() {
				for range crowd {
					_, _ = dial(t, p.address).Write(half) // it fails if the server has had enough
				}
			})
		})
	}
}

func TestIdleCallsTakeLittleMemory(t *testing.T) {
	const connections, callsEach = 64, 1000
	for _, name := range []string{"validator,grpc", "edge,grpc"} {
		t.Run(name, func(t *testing.T) {
			p := openPort(t, name)
			trust := p.trust.Clone()
			trust.NextProtos = []string{http2.NextProtoTLS}
			p.wantWithin(t, callers*callKiB>>10, func() {
				for range connections {
					openIdleCalls(t, tls.Client(dial(t, p.address), trust), callsEach)
				}
			})
		})
	}
}

func dial(t *testing.T, address string) net.Conn {
	c, err := net.DialTimeout("tcp", address, stallWait)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	must(t, c.SetDeadline(time.Now().Add(stallWait)))
	return c
}

// halfAHandshake is a hello of TLS 1.2, and all but the end of the largest certificate message that crypto/tls takes.
func halfAHandshake(t *testing.T) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		_ = tls.Client(near, &tls.Config{ServerName: "weir", MaxVersion: tls.VersionTLS12}).HandshakeContext(context.Background())
	}()
	hello := make([]byte, 4<<10)
	n, err := far.Read(hello)
	must(t, err)
	const recordHead, recordBytes = "\x16\x03\x03\x40\x00", 16 << 10
	sent := append(hello[:n], bytes.Repeat(append([]byte(recordHead), make([]byte, recordBytes)...), 16)...)
	copy(sent[n+len(recordHead):], "\x0b\x04\x00\x00")
	return sent
}

// openIdleCalls returns once the server has seen them all.
func openIdleCalls(t *testing.T, c net.Conn, count uint32) {
	var block, opening bytes.Buffer
	fields := []string{":method", "POST", ":scheme", "https", ":path", weirpb.Weir_WriteStream_FullMethodName, ":authority", "weir", "content-type", "application/grpc"}
	for i := range 100 {
		fields = append(fields, fmt.Sprint("x", i), "y")
	}
	encoder := hpack.NewEncoder(&block)
	for i := 0; i < len(fields); i += 2 {
		must(t, encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true}))
	}
	opening.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(&opening, c)
	must(t, frames.WriteSettings())
	for i := range count {
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	}
	must(t, frames.WritePing(false, [8]byte{}))
	go func() { _, _ = io.Copy(c, &opening) }() // reading reports a failure
	for {
		frame, err := frames.ReadFrame()
		must(t, err)
		if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
			return
		}
	}
}
