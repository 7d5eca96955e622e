package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestReservationKeepsOutOtherSetsButNotTheListener(t *testing.T) {
	var first, second Set
	defer first.Release()
	defer second.Release()
	port, err := first.Reserve(0)
	if err != nil {
		t.Fatal(err)
	}
	expectTaken := func() {
		t.Helper()
		if _, err := second.Reserve(port); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("got %v", err)
		}
	}
	expectTaken()
	listener, err := net.Listen("tcp", Address(port))
	if err != nil {
		t.Fatal(err)
	}
	first.Release()
	expectTaken()
	listener.Close()
	if _, err := second.Reserve(port); err != nil {
		t.Fatal(err)
	}
}

func TestPortsFoundForLaterAreNoneThatASetMayPick(t *testing.T) {
	for range 50 {
		if first, err := FindRow(3); err != nil || first+2 >= lowest || first < Unpicked+300 { // nine validators of `weir dev` spread over 300
			t.Fatalf("got %d, %v", first, err)
		}
	}
}

func TestEveryPortOfARowIsReserved(t *testing.T) {
	const count = 5
	var first, second Set
	defer first.Release()
	defer second.Release()
	base, err := first.ReserveRow(count)
	if err != nil {
		t.Fatal(err)
	}
	for port := base; port < base+count; port++ {
		if _, err := second.Reserve(port); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("port %d of the row from %d: got %v", port, base, err)
		}
	}
}
