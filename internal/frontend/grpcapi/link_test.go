package grpcapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func prefixed(size int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), make([]byte, size)...)
}

// Frames come from the HTTP/2 library, and reach the meter cut at random places.
func TestMeterAgreesWithAModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	wire := bytes.NewBufferString(http2.ClientPreface)
	framer, m := http2.NewFramer(wire, nil), newMeter()
	var streams [4]struct {
		open bool
		sent int
		rest []byte // of the message in progress
	}
	var answers bytes.Buffer
	server := http2.NewFramer(&answers, nil)
	for step := range 20_000 {
		i := random.IntN(len(streams))
		s, id := &streams[i], uint32(2*i+1)
		switch random.IntN(20) {
		case 0:
			check(t, framer.WritePing(false, [8]byte{}))
		case 1:
			check(t, framer.WriteRSTStream(id, http2.ErrCodeCancel))
			s.open = false
		case 2:
			check(t, server.WriteData(id, false, make([]byte, random.IntN(60))))
			if random.IntN(2) == 0 {
				check(t, server.WriteRSTStream(id, http2.ErrCodeNo))
			} else {
				check(t, server.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, EndStream: true}))
			}
			s.open = false
		case 3, 4, 5, 6:
			if !s.open {
				s.open, s.rest, s.sent = true, nil, 0
				check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, EndStream: random.IntN(10) == 0}))
			}
		default:
			var data, padding []byte
			for n := random.IntN(60); n > 0; n-- {
				if len(s.rest) == 0 {
					s.rest = prefixed(random.IntN(50))
				}
				data, s.rest = append(data, s.rest[0]), s.rest[1:]
				s.sent++
			}
			if random.IntN(3) == 0 {
				padding = make([]byte, random.IntN(4))
			}
			if len(data) > 0 {
				s.sent += frameBytes + len(padding)
				if padding != nil {
					s.sent++ // its length
				}
			}
			check(t, framer.WriteDataPadded(id, random.IntN(30) == 0, data, padding))
		}

		for wire.Len() > 0 {
			m.observe(wire.Next(1 + random.IntN(40)))
		}
		for answers.Len() > 0 {
			m.observeSent(answers.Next(1 + random.IntN(40)))
		}
		want := 0
		for _, s := range streams {
			if s.open {
				want += streamBytes + s.sent
			}
		}
		if m.held != want {
			t.Fatalf("at step %d the meter holds %d, want %d", step, m.held, want)
		}
	}
}

// openLink returns a link that is being read, and a function that sends it data
// on one stream.
func openLink(t *testing.T, transit *limits.Quota) (*link, func(data []byte) error) {
	client, server := net.Pipe()
	l := newLink(server, transit)
	t.Cleanup(func() { l.Close() })
	go func() { _, _ = io.Copy(io.Discard, l) }()
	_, err := io.WriteString(client, http2.ClientPreface)
	check(t, err)
	framer := http2.NewFramer(client, nil)
	check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true}))
	return l, func(data []byte) error { return framer.WriteData(1, false, data) }
}

func TestLinkClosesItself(t *testing.T) {
	const limit = 1 << 20
	for name, c := range map[string]struct {
		act    func(l *link, send func([]byte) error) error
		closes bool
	}{
		"not after whole messages": {func(_ *link, send func([]byte) error) error { return send(prefixed(limits.Allowance / 2)) }, false},
		"not after answers that left": {func(l *link, _ func([]byte) error) error {
			l.outgoing(new(make([]byte, limit/2))).Free()
			return nil
		}, false},
		"when a message never ends": {func(_ *link, send func([]byte) error) error { return send(prefixed(100)[:50]) }, true},
		"when an answer never leaves": {func(l *link, _ func([]byte) error) error {
			l.outgoing(new(make([]byte, limit/2)))
			return nil
		}, true},
		"when the quota is spent": {func(_ *link, send func([]byte) error) error {
			if send(prefixed(2*limit)) == nil {
				return errors.New("a message larger than the quota got through")
			}
			return nil
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := limits.New(config.Limits{BufferedBytes: limit})
				l, send := openLink(t, &budget.Transit)
				check(t, c.act(l, send))
				time.Sleep(3 * limits.ReceiveTimeout)
				if err := send(prefixed(1)); (err != nil) != c.closes || budget.Transit.Used() != 0 {
					t.Errorf("the next send got %v, with %d bytes charged", err, budget.Transit.Used())
				}
			})
		})
	}
}

// A message that stayed charged would count as stalled, and close the connection
// under its other calls.
func TestMessageThatTheServerCutsOffIsForgotten(t *testing.T) {
	d := open(t, setup{})
	oversized := &weirpb.WriteRequest{Writes: []*weirpb.Write{{Payload: make([]byte, 2*api.MaxRequestBytes)}}}
	client := d.client()
	bystander, err := client.WriteStream(t.Context())
	check(t, err)
	for range 10 {
		if _, err := client.Write(t.Context(), oversized); status.Code(err) != codes.ResourceExhausted {
			t.Fatalf("got %v", err)
		}
	}
	_, err = client.Info(t.Context(), &weirpb.InfoRequest{}) // follows whatever was still on its way
	check(t, err)
	servicetest.Eventually(t, "nothing is charged", func() bool { return d.Budget.Transit.Used() == 0 })
	check(t, bystander.Send(&weirpb.WriteRequest{}))
	_, err = bystander.Recv()
	check(t, err)
}

// droppingStream does what gRPC's transport does when a reset overtakes a send.
type droppingStream struct {
	grpc.ServerStream
	ctx   context.Context
	reset func()
}

func (s droppingStream) Context() context.Context { return s.ctx }

func (s droppingStream) SendMsg(any) error {
	s.reset()
	return nil
}

func TestAnswerThatTheTransportDropsIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := limits.New(config.Limits{BufferedBytes: 1 << 20})
		l, send := openLink(t, &budget.Transit)
		ctx, reset := context.WithCancel(t.Context())
		c := &call{stream: droppingStream{ctx: ctx, reset: reset}, link: l, metered: &stream{}}
		check(t, c.send(new(make([]byte, 1<<19))))
		charged := budget.Transit.Used()
		time.Sleep(3 * limits.SendTimeout)
		if err := send(prefixed(1)); err != nil || charged != 0 {
			t.Errorf("%d bytes stayed charged, and the next send got %v", charged, err)
		}
	})
}
