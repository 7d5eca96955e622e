package load

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/endpoint/congestion"
	"github.com/weirlog/weir/internal/network/writepb"
)

// streamQueue bounds the requests that wait for one stream's sender.
const streamQueue = 1024

// DialGRPC returns a client connection that comes back quickly after a fault.
func DialGRPC(to Endpoint) (*grpc.ClientConn, error) {
	// Fixed windows turn off gRPC's probing of the link, which costs a ping a message.
	const windowBytes, bufferBytes = 8 << 20, 256 << 10
	security := insecure.NewCredentials()
	if to.TLS != nil {
		security = credentials.NewTLS(to.TLS)
	}
	return grpc.NewClient("passthrough:///"+to.Address,
		grpc.WithTransportCredentials(congestion.Credentials{TransportCredentials: security}), grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(bufferBytes), grpc.WithReadBufferSize(bufferBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: shunFor, Multiplier: 1, MaxDelay: shunFor},
			MinConnectTimeout: 2 * dialTimeout,
		}))
}

func answersGRPC(ctx context.Context, to Endpoint) bool {
	conn, err := DialGRPC(to)
	if err != nil {
		return false
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
	defer cancel()
	_, err = weirpb.NewWeirClient(conn).Info(ctx, &weirpb.InfoRequest{})
	return err == nil
}

var rawCodec = grpc.ForceCodecV2(writepb.RawCodec{})

// streamSet is a shard's gRPC connections, one to each endpoint. Each has a stream for writes.
type streamSet struct {
	shard    *shard
	route    *route
	encoder  encoder
	lastTag  uint64
	channels []*channel
	open     context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
}

// encoded is a request with its message.
type encoded struct {
	*request
	tag     uint64
	message *[]byte
}

func newStreamSet(s *shard, r *route) (transport, error) {
	set := &streamSet{shard: s, route: r}
	set.open, set.stop = context.WithCancel(context.Background())
	for i, endpoint := range r.Endpoints {
		conn, err := DialGRPC(endpoint)
		if err != nil {
			set.close()
			return nil, err
		}
		c := &channel{streamSet: set, endpoint: i, conn: conn, queue: make(chan encoded, streamQueue)}
		set.channels = append(set.channels, c)
		set.workers.Go(c.run)
	}
	return set, nil
}

func (set *streamSet) send(r *request) bool {
	c := set.channels[r.endpoint]
	if len(c.queue) == cap(c.queue) {
		return false
	}
	set.lastTag++
	c.queue <- encoded{r, set.lastTag, set.encoder.encode(r, set.lastTag)}
	return true
}

// flush and poll have nothing to do, since each stream has its own goroutines.
func (*streamSet) flush() {}

func (*streamSet) poll() bool { return false }

func (set *streamSet) warm(context.Context, int) {
	var openers sync.WaitGroup
	for _, c := range set.channels {
		openers.Go(func() { c.openStream() })
	}
	openers.Wait()
}

func (set *streamSet) close() {
	set.stop()
	set.workers.Wait()
	for _, c := range set.channels {
		c.conn.Close()
	}
}

// channel sends to one endpoint, on a stream that it opens again whenever it breaks.
type channel struct {
	*streamSet
	endpoint int
	conn     *grpc.ClientConn
	queue    chan encoded
	stream   *stream
}

func (c *channel) run() {
	for {
		select {
		case e := <-c.queue:
			if e.stale() || !c.route.usable(c.endpoint) || !c.openStream() {
				c.shard.carry(e.request)
			} else {
				c.stream.send(e)
			}
		case <-c.open.Done():
			return
		}
	}
}

// openStream reports whether there is a stream to send on.
func (c *channel) openStream() bool {
	if c.stream != nil && c.stream.ctx.Err() == nil {
		return true
	}
	ctx, cancel := context.WithCancel(c.open)
	began := time.Now()
	client, err := c.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, weirpb.Weir_WriteInParts_FullMethodName, rawCodec)
	if err != nil {
		c.route.shun(c.endpoint, time.Since(began))
		cancel()
		return false
	}
	c.stream = &stream{channel: c, client: client, ctx: ctx, cancel: cancel, pending: map[uint64]*request{}}
	c.workers.Go(c.stream.receive)
	c.workers.Go(c.stream.sweep)
	return true
}

// stream is one life of a write stream. Whoever removes a request from pending
// finishes it.
type stream struct {
	*channel
	client grpc.ClientStream
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	pending map[uint64]*request // nil once the stream has ended
	sending uint64              // the tag that Send is busy with, or zero
}

func (t *stream) send(e encoded) {
	t.mu.Lock()
	if t.pending == nil {
		t.mu.Unlock()
		t.shard.carry(e.request)
		return
	}
	e.sent = t.shard.now()
	t.pending[e.tag], t.sending = e.request, e.tag
	t.mu.Unlock()
	if t.client.SendMsg(e.message) != nil {
		t.cancel()
	}
	t.mu.Lock()
	t.sending = 0
	t.mu.Unlock()
}

func (t *stream) receive() {
	var (
		message []byte
		answer  writepb.Answer
		fate    = closed
	)
	for {
		if err := t.client.RecvMsg(&message); writepb.Stopped(err) {
			fate = stopped
			break
		} else if err != nil || answer.Parse(message) != nil {
			break
		}
		t.mu.Lock()
		r := t.pending[answer.Tag]
		delete(t.pending, answer.Tag)
		t.mu.Unlock()
		if r != nil && !r.takePart(&answer.Part) { // with none, it has timed out
			t.mu.Lock()
			t.pending[answer.Tag] = r
			t.mu.Unlock()
		}
	}
	t.cancel()
	t.mu.Lock()
	pending := t.pending
	t.pending = nil
	t.mu.Unlock()
	for _, r := range pending {
		r.finishAll(fate)
	}
}

// sweep times requests out, and ends a stream that has stopped taking bytes.
func (t *stream) sweep() {
	for t.ctx.Err() == nil {
		time.Sleep(sweepEvery)
		var expired []*request
		var now time.Duration
		if t.mu.Lock(); len(t.pending) > 0 { // before the load, there is no clock
			now = t.shard.now()
		}
		for tag, r := range t.pending {
			if now < r.deadline {
				continue
			}
			delete(t.pending, tag)
			expired = append(expired, r)
			if tag == t.sending {
				t.route.shun(r.endpoint, dialTimeout)
				t.cancel()
			}
		}
		t.mu.Unlock()
		for _, r := range expired {
			r.finishAll(timedOut)
		}
	}
}
