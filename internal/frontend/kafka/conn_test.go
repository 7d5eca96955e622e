package kafka

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/protocol/node"
)

// pipes is a listener with no sockets, so that the tests run on a fake clock.
type pipes struct {
	net.Listener
	next   chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func (p pipes) Close() error { p.close(); return nil }
func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.next:
		return c, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

type port struct {
	*fake
	*limits.Budget
	t     *testing.T
	pipes pipes
}

var smallLimits = config.Limits{Connections: 40, Readers: 32, BufferedBytes: 32 << 20}

// withPort serves so many records of 1 KiB, and checks at the end that every quota is given back.
func withPort(t *testing.T, records int, test func(*port)) {
	synctest.Test(t, func(t *testing.T) {
		p := &port{newFake(), limits.New(smallLimits), t, pipes{next: make(chan net.Conn)}}
		p.pipes.closed, p.pipes.close = context.WithCancel(t.Context())
		p.Submit(servicetest.Writes(records, 1<<10), make([]api.Result, records), func() {})
		s, served := New(p.fake, Options{Budget: p.Budget, Log: slog.New(slog.DiscardHandler)}), make(chan error)
		go func() { served <- s.Serve(p.pipes) }()
		defer func() {
			if err := errors.Join(s.Shutdown(t.Context()), <-served); err != nil || p.Bytes.Used()|p.Readers.Used()|p.Connections.Used() != 0 {
				t.Errorf("%d bytes, %d readers and %d connections remain: %v", p.Bytes.Used(), p.Readers.Used(), p.Connections.Used(), err)
			}
		}()
		test(p)
	})
}

type client struct{ net.Conn }

func (p *port) dial() client {
	near, far := net.Pipe()
	p.pipes.next <- far
	return client{near}
}

var login = []kmsg.Request{
	&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism},
	&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00anyone\x00" + servicetest.ReadToken)},
}

func (p *port) logIn() client {
	c := p.dial()
	for _, r := range login {
		if c.ask(r) == nil {
			p.t.Fatal("the login failed")
		}
	}
	return c
}

func (p *port) logInAs(user string) client {
	c := p.dial()
	if c.ask(login[0]); c.ask(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + user + "\x00" + servicetest.ReadToken)}) == nil {
		p.t.Fatal("the login failed")
	}
	return c
}

func (p *port) logInBare() client {
	c, bare := p.dial(), "\x00\x00"+servicetest.ReadToken
	c.ask(&kmsg.SASLHandshakeRequest{Mechanism: mechanism})
	if _, err := c.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(bare))), bare...)); err != nil || c.receive() == nil {
		p.t.Fatal("the login with a bare token failed")
	}
	return c
}

func frameOf(r kmsg.Request) []byte { return new(kmsg.RequestFormatter).AppendRequest(nil, r, 1) }

func (c client) receive() []byte {
	fields := fieldReader{from: c}
	if frame := fields.bytes(int(fields.int32())); fields.err == nil {
		return frame
	}
	return nil
}

// ask returns nil if the connection is closed.
func (c client) ask(r kmsg.Request) kmsg.Response {
	_, _ = c.Write(frameOf(r))
	if response, frame := r.ResponseKind(), c.receive(); frame != nil && response.ReadFrom(frame[4:]) == nil {
		return response
	}
	return nil
}

func fetchOf(topic string, partitions int32) *kmsg.FetchRequest {
	r := &kmsg.FetchRequest{Version: 11, MinBytes: 1, MaxBytes: 1 << 30, MaxWaitMillis: 500, Topics: []kmsg.FetchRequestTopic{{Topic: topic}}}
	for i := range partitions {
		r.Topics[0].Partitions = append(r.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: i, PartitionMaxBytes: 1 << 30})
	}
	return r
}

func TestOnlyAValidTokenReads(t *testing.T) {
	withPort(t, 1, func(p *port) {
		fetch := fetchOf("weir-1", 1)
		if p.dial().ask(fetch) != nil || p.dial().ask(&kmsg.MetadataRequest{Version: 4}) != nil || p.dial().ask(login[1]) != nil {
			t.Error("a request was answered before the handshake")
		}
		if r := p.dial().ask(&kmsg.SASLHandshakeRequest{Mechanism: "GSSAPI"}).(*kmsg.SASLHandshakeResponse); r.ErrorCode != unsupportedSASLMechanism {
			t.Errorf("another mechanism got %+v", r)
		}
		c := p.dial()
		c.ask(login[0])
		if r := c.ask(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00a\x00b")}).(*kmsg.SASLAuthenticateResponse); r.ErrorCode != saslAuthenticationFailed || c.ask(fetch) != nil {
			t.Errorf("a wrong token got %+v", r)
		}
		if c = p.logInBare(); c.ask(fetch) == nil {
			t.Error("the old form of login failed")
		}
		if p.Revoked.Store(true); c.ask(fetch) != nil {
			t.Error("a removed token still reads")
		}
	})
}

func TestAClientThatIsTooNewLearnsTheVersions(t *testing.T) {
	withPort(t, 0, func(p *port) {
		c := p.dial()
		_, err := c.Write(frameOf(&kmsg.ApiVersionsRequest{Version: 4}))
		if r := new(kmsg.ApiVersionsResponse); err != nil || r.ReadFrom(c.receive()[4:]) != nil || r.ErrorCode != unsupportedVersion || len(r.ApiKeys) != len(versions) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestUnknownTagsInAHeaderArePassedOver(t *testing.T) {
	h, tags := header{Key: kmsg.Metadata, Version: 9}, []byte{1, 7, 2, 'h', 'i'}
	body := (&kmsg.MetadataRequest{Version: 9, Topics: []kmsg.MetadataRequestTopic{{Topic: new(mainTopic)}}}).AppendTo(nil)
	if r, err := h.parse(slices.Concat(tags, body)); err != nil || !bytes.Equal(r.AppendTo(nil), body) {
		t.Errorf("got %+v, %v", r, err)
	}
	for cut := range tags {
		if _, err := h.parse(tags[:cut]); err == nil {
			t.Errorf("%d bytes of tags pass for a request", cut)
		}
	}
}

func TestConnectionsAreLimitedAndSilentOnesMakeRoom(t *testing.T) {
	withPort(t, 0, func(p *port) {
		for range smallLimits.Connections {
			p.dial()
		}
		if p.dial().ask(login[0]) != nil {
			t.Error("a connection past the limit was served")
		}
		time.Sleep(loginTime + time.Second)
		p.logIn()
	})
}

func TestALargeRequestIsRefusedBeforeItArrives(t *testing.T) {
	withPort(t, 0, func(p *port) {
		for limit, c := range map[uint32]client{maxLoginBytes: p.dial(), maxRequestBytes: p.logIn()} {
			frame := frameOf(login[0])
			binary.BigEndian.PutUint32(frame, limit+100)
			began := time.Now()
			if _, _ = c.Write(frame); c.receive() != nil || time.Since(began) > 0 {
				t.Errorf("a request over %d bytes took %v to refuse", limit, time.Since(began))
			}
		}
	})
}

func TestClientsThatStopReadingLeaveHalfTheMemoryToWrites(t *testing.T) {
	withPort(t, 5000, func(p *port) {
		for range smallLimits.Readers - 1 {
			_, _ = p.logIn().Write(frameOf(fetchOf("weir-1", 1)))
			time.Sleep(100 * time.Millisecond)
		}
		if used := p.Bytes.Used(); used < smallLimits.BufferedBytes/4 || used > smallLimits.BufferedBytes/2 {
			t.Errorf("they hold %d bytes", used)
		}
		got := p.logIn().ask(fetchOf("weir-2", 2)).(*kmsg.FetchResponse).Topics[0].Partitions
		if len(got[0].RecordBatches) == 0 || got[1].ErrorCode != notLeader {
			t.Errorf("the last reader got %d bytes, and the one past the limit error %d", len(got[0].RecordBatches), got[1].ErrorCode)
		}
		if time.Sleep(limits.SendTimeout + time.Second); p.Bytes.Used() != 0 {
			t.Errorf("they still hold %d bytes", p.Bytes.Used())
		}
	})
}

// thinLine takes 16 KiB a second.
type thinLine struct{ net.Conn }

func (l thinLine) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return l.Conn.Read(p[:min(len(p), 16<<10)])
}

func TestAThinLineGetsALargeAnswer(t *testing.T) {
	withPort(t, 2000, func(p *port) {
		began := time.Now()
		if r := (client{thinLine{p.logIn()}}).ask(fetchOf("weir-1", 1)); r == nil || time.Since(began) < 2*limits.SendTimeout {
			t.Errorf("after %v, whether an answer had come was %v", time.Since(began), r != nil)
		}
	})
}

func TestAReplayIsWholeWhateverComesBetweenItsFetches(t *testing.T) {
	const records = 3000
	withPort(t, records, func(p *port) {
		c, r, random := p.logIn(), fetchOf("weir-1", 1), rand.New(rand.NewPCG(1, 2))
		asked := &r.Topics[0].Partitions[0]
		for asked.FetchOffset, asked.PartitionMaxBytes = 1, 1; asked.FetchOffset <= records; {
			switch random.IntN(4) {
			case 0:
				c.ask(&kmsg.HeartbeatRequest{})
			case 1:
				c.ask(r) // whose records the client drops
			}
			var batch kmsg.RecordBatch
			if err := batch.ReadFrom(c.ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches); err != nil || batch.FirstOffset != asked.FetchOffset {
				p.t.Fatalf("a fetch at %d got %d: %v", asked.FetchOffset, batch.FirstOffset, err)
			}
			asked.FetchOffset += int64(batch.NumRecords)
		}
	})
}

func TestAClientIsSentForNewMetadataOnceABrokerHasGone(t *testing.T) {
	withPort(t, 1, func(p *port) {
		c := p.logIn()
		expect := func(want code, when string) {
			time.Sleep(confirmEvery + time.Millisecond)
			if got := c.ask(fetchOf("weir-1", 1)).(*kmsg.FetchResponse).Topics[0].Partitions[0].ErrorCode; got != want {
				t.Errorf("%s, a fetch got error %d", when, got)
			}
		}
		expect(noError, "at first")
		p.ports["v2"] = node.KafkaPort{Address: "127.0.0.1:7414"}
		expect(noError, "with a new broker")
		delete(p.ports, "v2")
		expect(notLeader, "once that had gone")
		expect(noError, "afterwards")
	})
}

// samples has a request of each kind and version.
func samples() (frames [][]byte) {
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{mainTopic}}).AppendTo(nil)
	for _, r := range []kmsg.Request{
		&kmsg.ApiVersionsRequest{}, &kmsg.SASLHandshakeRequest{Mechanism: mechanism}, &kmsg.SASLAuthenticateRequest{}, fetchOf(mainTopic, 2),
		&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("weir-3")}}},
		&kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: mainTopic, Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 1)}}},
		&kmsg.FindCoordinatorRequest{CoordinatorKey: "g"}, &kmsg.HeartbeatRequest{Group: "g"},
		&kmsg.JoinGroupRequest{Group: "g", SessionTimeoutMillis: 6000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Metadata: subscription}}},
		&kmsg.SyncGroupRequest{Group: "g", GroupAssignment: make([]kmsg.SyncGroupRequestGroupAssignment, 1)},
		&kmsg.LeaveGroupRequest{Group: "g", Members: make([]kmsg.LeaveGroupRequestMember, 1)},
		&kmsg.OffsetCommitRequest{Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: mainTopic, Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)}}},
		&kmsg.OffsetFetchRequest{Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: mainTopic, Partitions: []int32{0}}}},
		&kmsg.ProduceRequest{Acks: 1, Topics: []kmsg.ProduceRequestTopic{{Topic: mainTopic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: []byte("x")}}}}},
	} {
		for span := versions[kmsg.Key(r.Key())]; span[0] <= span[1]; span[0]++ {
			r.SetVersion(span[0])
			frames = append(frames, frameOf(r))
		}
	}
	return frames
}

// Each place in each request is made the start of lists that claim every byte which remains.
func TestParsingCostsNoMoreThanIsCharged(t *testing.T) {
	const size = 8 << 10
	for _, frame := range samples() {
		rest := bytes.NewBuffer(frame[4:])
		h, _ := readHeader(rest)
		for at := range rest.Len() {
			body := append(slices.Clone(rest.Bytes()[:at]), make([]byte, size)...)
			if binary.BigEndian.PutUint32(body[at:], size-100); h.Key == kmsg.Metadata && h.Version == 9 {
				binary.PutUvarint(body[at:], size-100)
			}
			binary.BigEndian.PutUint32(body[at+6:], size-100)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, _ = h.parse(body)
			if runtime.ReadMemStats(&after); h.Key != kmsg.Produce && after.TotalAlloc-before.TotalAlloc > size*parsingCost {
				t.Fatalf("%v took %d bytes for each of its own", h, (after.TotalAlloc-before.TotalAlloc)/size)
			}
		}
	}
}

// Whatever a client sends, the port neither crashes, hangs nor keeps any of its quotas.
func FuzzConnection(f *testing.F) {
	for _, frame := range samples() {
		f.Add(frame, true)
	}
	f.Add(slices.Concat(frameOf(login[0]), frameOf(login[1]), frameOf(fetchOf(mainTopic, 1))), false)
	f.Fuzz(func(t *testing.T, sent []byte, loggedIn bool) {
		withPort(t, 3, func(p *port) {
			c := p.dial()
			if loggedIn {
				c = p.logIn()
			}
			go c.Write(sent) //nolint:errcheck // the port may close the connection at any byte
			_ = c.SetReadDeadline(time.Now().Add(limits.IdleTimeout + time.Duration(1+len(sent))*longestSession))
			if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
				p.t.Error("the connection was never closed")
			}
		})
	})
}

func TestMetadataOfVersionZeroListsEveryTopic(t *testing.T) {
	withPort(t, 0, func(p *port) {
		if r, ok := p.logIn().ask(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}).(*kmsg.MetadataResponse); !ok || *r.Topics[0].Topic != mainTopic {
			t.Errorf("got %+v", r)
		}
	})
}

func TestAValidatorThatIsNotCurrentAsksForNoToken(t *testing.T) {
	withPort(t, 0, func(p *port) {
		p.Failure.Store(api.Errorf(api.CatchingUp, "no log yet"))
		if r := p.dial().ask(login[0]); r != nil {
			t.Errorf("the handshake got %+v", r)
		}
	})
}
