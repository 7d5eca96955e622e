package grpcapi

import (
	"context"
	"io"
	"net"
	"testing"
)

func TestASilentConnectionDoesNotDelayShutdown(t *testing.T) {
	for name, sent := range map[string]string{"nothing": "", "only the preface": "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			d := open(t, setup{})
			conn, err := net.Dial("tcp", d.addr)
			check(t, err)
			defer conn.Close()
			_, err = io.WriteString(conn, sent)
			check(t, err)
			_, err = conn.Read(make([]byte, 1)) // the server's settings show that its handshake has begun
			check(t, err)

			ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout/2)
			defer cancel()
			check(t, d.Shutdown(ctx))
		})
	}
}
