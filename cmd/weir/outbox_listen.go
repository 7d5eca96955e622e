package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"

	"github.com/coreos/go-systemd/v22/activation"
)

// takeHeldSocket returns the socket that a supervisor has passed, or nil. The supervisor keeps it
// while the outbox is down, so that no other user can answer there.
func (o *outboxFlags) takeHeldSocket(listenGiven bool) (net.Listener, error) {
	held, err := activation.Listeners()
	if err != nil || len(held) == 0 {
		return nil, err
	}
	if len(held) > 1 || held[0] == nil {
		return nil, errors.New("the supervisor must pass one listening socket, as one ListenStream= does with Accept=no")
	}
	address := held[0].Addr().String()
	if held[0].Addr().Network() == "unix" {
		address = "unix:" + address
	}
	if given, _ := o.address(); listenGiven && (given == nil || given.String() != held[0].Addr().String()) {
		return nil, fmt.Errorf("the supervisor holds %s, and --listen says %s; leave --listen out, and set the address in the socket's unit", address, o.listen)
	}
	o.listen = address
	return held[0], nil
}

func (o *outboxFlags) address() (net.Addr, error) {
	if path, ok := strings.CutPrefix(o.listen, "unix:"); ok && path != "" {
		return net.ResolveUnixAddr("unix", path)
	}
	address, err := net.ResolveTCPAddr("tcp", o.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen takes HOST:PORT, such as 127.0.0.1:8400, or unix:PATH: %w", err)
	}
	if !address.IP.IsLoopback() && !o.allowRemote {
		err = errors.New("other machines could reach " + o.listen + ", and the outbox speaks plain HTTP; " +
			"listen on 127.0.0.1, or give --allow-remote if the network is private")
	}
	return address, err
}

// listenAfterCrash first removes a socket file that nobody is listening on.
func listenAfterCrash(address net.Addr) (net.Listener, error) {
	network, name := address.Network(), address.String()
	if info, err := os.Lstat(name); network == "unix" && err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial(network, name); err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(name) // if it stays, listening says so
		}
	}
	return net.Listen(network, name)
}
