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
)

// streamQueue bounds the requests that wait for one stream's sender.
const streamQueue = 1024

// DialGRPC returns a client connection that comes back quickly after a fault.
func DialGRPC(to Endpoint) (*grpc.ClientConn, error) {
	// Fixed windows turn off gRPC's probing of the link, which costs a ping a message.
	const windowBytes = 8 << 20
	security := insecure.NewCredentials()
	if to.TLS != nil {
		security = credentials.NewTLS(to.TLS)
	}
	return grpc.NewClient("passthrough:///"+to.Address,
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: shunFor, Multiplier: 1, MaxDelay: shunFor},
			MinConnectTimeout: 2 * dialTimeout,
		}))
}

// streamSet is a shard's write streams, one to each endpoint.
type streamSet struct {
	senders []*sender
	stop    context.CancelFunc
	workers sync.WaitGroup
}

func newStreamSet(s *shard) (transport, error) {
	ctx, stop := context.WithCancel(context.Background())
	set := &streamSet{stop: stop}
	for i, endpoint := range s.endpoints.list {
		conn, err := DialGRPC(endpoint)
		if err != nil {
			set.close()
			return nil, err
		}
		sender := &sender{shard: s, endpoint: i, conn: conn, queue: make(chan *request, streamQueue), workers: &set.workers}
		set.senders = append(set.senders, sender)
		set.workers.Go(func() { sender.run(ctx) })
	}
	return set, nil
}

func (set *streamSet) send(r *request) bool {
	select {
	case set.senders[r.endpoint].queue <- r:
		return true
	default:
		return false
	}
}

// poll has nothing to do, since each stream has its own goroutines.
func (*streamSet) flush() {}

func (*streamSet) poll() bool { return false }

func (set *streamSet) warm(int) {
	for _, sender := range set.senders {
		sender.conn.Connect()
	}
}

func (set *streamSet) close() {
	set.stop()
	set.workers.Wait()
	for _, sender := range set.senders {
		sender.conn.Close()
	}
}

// sender signs and sends for one endpoint, on a stream that it opens again
// whenever it breaks.
type sender struct {
	shard    *shard
	endpoint int
	conn     *grpc.ClientConn
	queue    chan *request
	workers  *sync.WaitGroup

	stream  *stream
	scribe  scribe
	message weirpb.WriteRequest
	writes  []*weirpb.Write
}

func (e *sender) run(ctx context.Context) {
	for {
		select {
		case r := <-e.queue:
			e.send(ctx, r)
		case <-ctx.Done():
			return
		}
	}
}

func (e *sender) send(ctx context.Context, r *request) {
	if r.stale() || !e.open(ctx) {
		e.shard.carry(r)
		return
	}
	writes := e.scribe.sign(r)
	for i := range writes {
		if i == len(e.writes) {
			e.writes = append(e.writes, &weirpb.Write{})
		}
		from, to := &writes[i], e.writes[i]
		to.Gateway, to.Id, to.Payload, to.Signature = from.Gateway, from.ID[:], from.Payload, from.Signature
		to.SetOutbox(&from.Outbox)
	}
	e.message.Tag++
	e.message.Writes = e.writes[:len(writes)]
	e.stream.send(r, &e.message)
}

// open reports whether there is a stream to send on.
func (e *sender) open(ctx context.Context) bool {
	if e.stream != nil && e.stream.ctx.Err() == nil {
		return true
	}
	if e.shard.endpoints.shunned[e.endpoint].Load() {
		return false
	}
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	client, err := weirpb.NewWeirClient(e.conn).WriteStream(ctx)
	if err != nil {
		cancel()
		e.shard.endpoints.shun(e.endpoint, time.Since(began))
		return false
	}
	e.stream = &stream{shard: e.shard, client: client, ctx: ctx, cancel: cancel, pending: map[uint64]*request{}}
	e.workers.Go(e.stream.receive)
	e.workers.Go(e.stream.sweep)
	return true
}

// stream is one life of a write stream. Whoever removes a request from pending
// finishes it.
type stream struct {
	shard  *shard
	client grpc.BidiStreamingClient[weirpb.WriteRequest, weirpb.WriteResponse]
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	pending map[uint64]*request // nil once the stream has ended
	sending uint64              // the tag that Send is busy with, or zero
}

func (t *stream) send(r *request, message *weirpb.WriteRequest) {
	t.mu.Lock()
	if t.pending == nil {
		t.mu.Unlock()
		t.shard.carry(r)
		return
	}
	r.sent = t.shard.now()
	t.pending[message.Tag], t.sending = r, message.Tag
	t.mu.Unlock()
	if t.client.Send(message) != nil {
		t.cancel()
	}
	t.mu.Lock()
	t.sending = 0
	t.mu.Unlock()
}

func (t *stream) receive() {
	for {
		response, err := t.client.Recv()
		if err != nil {
			break
		}
		t.mu.Lock()
		r := t.pending[response.GetTag()]
		delete(t.pending, response.GetTag())
		t.mu.Unlock()
		switch {
		case r == nil: // it timed out
		case len(response.GetResults()) != len(r.results):
			r.finishAll(proxyError)
		default:
			for i, result := range response.GetResults() {
				r.results[i] = result.API()
			}
			r.finish()
		}
	}
	t.cancel()
	t.mu.Lock()
	pending := t.pending
	t.pending = nil
	t.mu.Unlock()
	for _, r := range pending {
		r.finishAll(closed)
	}
}

// sweep times requests out, and ends a stream that has stopped taking bytes.
func (t *stream) sweep() {
	for t.ctx.Err() == nil {
		time.Sleep(sweepEvery)
		var expired []*request
		now := t.shard.now()
		t.mu.Lock()
		for tag, r := range t.pending {
			if now < r.deadline {
				continue
			}
			delete(t.pending, tag)
			expired = append(expired, r)
			if tag == t.sending {
				t.shard.endpoints.shun(r.endpoint, dialTimeout)
				t.cancel()
			}
		}
		t.mu.Unlock()
		for _, r := range expired {
			r.finishAll(timedOut)
		}
	}
}
