package names

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// zone gives each type of question an address, "fail", or nothing.
type zone map[dnsmessage.Type]string

// answer takes one question, which is framed as over TCP.
func (z zone) answer(conn net.Conn) {
	defer conn.Close()
	var m dnsmessage.Message
	packet := make([]byte, 512)
	if n, err := conn.Read(packet); err != nil || m.Unpack(packet[2:n]) != nil {
		return
	}
	q := m.Questions[0]
	m.Response, m.RecursionAvailable = true, true
	header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
	switch address, _ := netip.ParseAddr(z[q.Type]); {
	case z[q.Type] == "fail":
		m.RCode = dnsmessage.RCodeServerFailure
	case address.Is4():
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: address.As4()}}}
	case address.Is6():
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: address.As16()}}}
	}
	packet, _ = m.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...)) // the lookup tells of a failure
}

func TestAFamilyOfAddressesIsKeptWhileOnlyItsLookupsFail(t *testing.T) {
	var present zone
	system := net.DefaultResolver
	defer func() { net.DefaultResolver = system }()
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go present.answer(far)
		return near, nil
	}}
	<-New("weir.test.", nil).Refresh(t.Context()) // the package net makes its channels at the first lookup
	synctest.Test(t, func(t *testing.T) {
		name := New("weir.test.", nil)
		for _, step := range []struct{ four, six, want string }{
			{"192.0.2.1", "2001:db8::1", "[192.0.2.1 2001:db8::1]"},
			{"fail", "2001:db8::2", "[192.0.2.1 2001:db8::2]"},
			{"192.0.2.3", "fail", "[192.0.2.3 2001:db8::2]"},
			{"fail", "fail", "[192.0.2.3 2001:db8::2]"},
			{"", "", "[192.0.2.3 2001:db8::2]"},
			{"192.0.2.3", "", "[192.0.2.3]"},
		} {
			present = zone{dnsmessage.TypeA: step.four, dnsmessage.TypeAAAA: step.six}
			<-name.Refresh(t.Context())
			if got, err := name.Addresses(); fmt.Sprint(got) != step.want || err != nil {
				t.Fatalf("after %+v it has %v, %v", step, got, err)
			}
			time.Sleep(leastGap)
		}
	})
}
