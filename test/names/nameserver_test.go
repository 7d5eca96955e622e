//go:build extras && linux

package names

import (
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const nameServerHost = "127.0.0.53"

type nameServer struct {
	hosts sync.Map // from a name to its addresses
	// failing has it answer SERVFAIL, and slow has it take three seconds.
	failing, slow atomic.Bool
}

func (n *nameServer) set(name string, addresses ...string) { n.hosts.Store(name, addresses) }

func startNameServer(t *testing.T) *nameServer {
	socket, err := net.ListenPacket("udp", nameServerHost+":53")
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	n := new(nameServer)
	go func() {
		for packet := make([]byte, 4096); ; {
			size, from, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			var query dnsmessage.Message
			if query.Unpack(packet[:size]) != nil || len(query.Questions) != 1 {
				continue
			}
			go func() {
				if n.slow.Load() {
					time.Sleep(3 * time.Second)
				}
				if reply, err := n.answer(&query).Pack(); err == nil {
					_, _ = socket.WriteTo(reply, from) // the test may be over
				}
			}()
		}
	}()
	return n
}

func (n *nameServer) answer(query *dnsmessage.Message) *dnsmessage.Message {
	question := query.Questions[0]
	reply := &dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, RecursionAvailable: true}, Questions: query.Questions}
	switch addresses, known := n.hosts.Load(strings.TrimSuffix(question.Name.String(), ".")); {
	case n.failing.Load():
		reply.RCode = dnsmessage.RCodeServerFailure
	case !known:
		reply.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		for _, address := range addresses.([]string) {
			reply.Answers = append(reply.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: 1},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	return reply
}
