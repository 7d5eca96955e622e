//go:build extras

package access

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// tryKafka sends each request that the port lists, after each way of logging in with a pass. None may be answered.
func (m *market) tryKafka(t *testing.T) {
	var served kmsg.ApiVersionsResponse
	listing := m.dialKafka(t)
	check(t, served.ReadFrom(listing.ask(kmsg.NewPtrApiVersionsRequest())))
	if len(served.ApiKeys) == 0 {
		t.Fatal("the port lists no request")
	}
	for _, handshake := range []int16{0, 1} {
		if m.dialKafka(t).logIn(handshake, m.Token()).ask(kmsg.NewPtrMetadataRequest()) == nil {
			t.Fatalf("even an admin gets no answer after version %d of the handshake", handshake)
		}
		for _, key := range served.ApiKeys {
			request := kmsg.RequestForKey(key.ApiKey)
			if request.SetVersion(key.MaxVersion); key.ApiKey == kmsg.ApiVersions.Int16() {
				continue
			}
			for _, pass := range []string{m.pass, m.relabelled} {
				if answer := m.dialKafka(t).logIn(handshake, pass).ask(request); answer != nil {
					t.Errorf("after version %d of the handshake, %s gave %q", handshake, kmsg.NameForKey(key.ApiKey), answer)
				}
			}
		}
	}
}

type kafkaLink struct {
	t *testing.T
	net.Conn
}

func (m *market) dialKafka(t *testing.T) kafkaLink {
	conn, err := net.Dial("tcp", m.KafkaAddrs()[0])
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return kafkaLink{t, conn}
}

// logIn goes on whatever the answer to the password is.
func (k kafkaLink) logIn(handshake int16, password string) kafkaLink {
	if k.ask(&kmsg.SASLHandshakeRequest{Version: handshake, Mechanism: "PLAIN"}) == nil {
		k.t.Fatal("the handshake got no answer")
	}
	if login := []byte("\x00" + shop + "\x00" + password); handshake == 0 {
		k.exchange(append(binary.BigEndian.AppendUint32(nil, uint32(len(login))), login...))
	} else {
		k.ask(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: login})
	}
	return k
}

// ask returns the answer's body, or nil if the port has closed the connection.
func (k kafkaLink) ask(request kmsg.Request) []byte {
	if frame := k.exchange(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)); frame != nil {
		return frame[4:]
	}
	return nil
}

func (k kafkaLink) exchange(request []byte) (frame []byte) {
	_, _ = k.Write(request) // reading tells whether it has closed
	var size uint32
	err := binary.Read(k, binary.BigEndian, &size)
	if err == nil {
		frame = make([]byte, size)
		_, err = io.ReadFull(k, frame)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		k.t.Fatal(err)
	}
	return frame
}
