package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestAReservedPortIsNotLostToAnOutgoingConnection(t *testing.T) {
	var reserved Set
	defer reserved.Release()
	port, err := reserved.Reserve(0)
	if err != nil {
		t.Fatal(err)
	}
	server, err := net.Listen("tcp4", Address(0))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	outgoing := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(Host), Port: port}}
	if _, err := outgoing.Dial("tcp4", server.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("a connection from the reserved port got %v", err)
	}
	if _, err := net.Dial("tcp4", Address(port)); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a connection to the reserved port got %v", err)
	}
}
