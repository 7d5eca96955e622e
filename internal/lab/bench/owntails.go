package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
)

// ownHandshakes is how many own tails connect at once, which a listener's backlog can hold.
const ownHandshakes = 1024

// ownTails are the gateways that follow their own records over HTTP, at the replicas if there are any.
// Each is compared with what the first reader finds in the whole log.
type ownTails struct {
	*readers
	byGateway  map[string]*ownTail
	connecting chan struct{}
	connected  atomic.Int64
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	// timing is set once the run has its start.
	timing atomic.Bool
	// compared is the last position that the first reader has given. A trim that overtakes either side ends the comparison.
	compared  atomic.Uint64
	overtaken atomic.Bool

	mu    sync.Mutex
	delay report.Histogram
}

type ownTail struct {
	key client.Key

	mu sync.Mutex
	// unmatched are the records that only one side has seen yet, which is the tail's if tailLeads.
	unmatched []ownRecord
	tailLeads bool
	wrong     bool
}

type ownRecord struct {
	position uint64
	id       api.ID
	payload  uint32 // its checksum
}

// newOwnTails returns once they have all connected, which would otherwise count against the first phase.
func newOwnTails(ctx context.Context, r *readers, population *load.Population) *ownTails {
	o := &ownTails{readers: r, byGateway: map[string]*ownTail{}, connecting: make(chan struct{}, ownHandshakes)}
	o.compared.Store(r.first - 1)
	ctx, o.cancel = context.WithCancel(ctx)
	for turn, key := range population.OwnReaders() {
		if turn%r.site.part.Of == r.site.part.Index {
			tail := &ownTail{key: key}
			o.byGateway[key.Gateway] = tail
			o.workers.Go(func() { o.follow(ctx, tail, turn/r.site.part.Of+r.site.part.Index) })
		}
	}
	if !awaitProgress(ctx, o.connected.Load, func() bool { return int(o.connected.Load()) >= len(o.byGateway) }) {
		r.note("only %d of %d own tails had connected at the start", o.connected.Load(), len(o.byGateway))
	}
	return o
}

func (o *ownTails) follow(ctx context.Context, tail *ownTail, turn int) {
	servers := o.site.replicas
	if len(servers) == 0 {
		servers = o.site.validators.all()
	}
	connected := sync.OnceFunc(func() { o.connected.Add(1) })
	for next := o.first; ; turn += 1 + rand.N(max(len(servers)-1, 1)) { // to any other
		if err := o.followAt(ctx, servers[turn%len(servers)], tail, &next, connected); api.ReasonOf(err) == api.Trimmed {
			o.overtaken.Store(true)
			return
		}
		if !pause.For(ctx, rand.N(10*resumeAfter)) {
			return
		}
	}
}

func (o *ownTails) followAt(ctx context.Context, v *validator, tail *ownTail, next *uint64, connected func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	at := v.Endpoint
	at.Token = tail.key.Pass(o.site.info.LogID, time.Now().Add(api.PassLife/2))
	o.connecting <- struct{}{}
	silent := time.AfterFunc(client.DefaultTimeout, cancel)
	defer silent.Stop()
	body, _, err := at.Open(ctx, tailPath(*next, o.site.info.Epoch), nil)
	if <-o.connecting; err != nil {
		return err
	}
	defer body.Close()
	connected()
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, 2*api.MaxPayloadBytes)
	var record api.Record
	for lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), []byte(`{"next"`)) {
			var progress struct{ Next uint64 }
			if err := json.Unmarshal(lines.Bytes(), &progress); err != nil {
				return err
			}
			*next = progress.Next
			silent.Reset(client.DefaultTimeout)
		} else if err := decodeLine(lines.Bytes(), &record); err != nil {
			return err
		} else {
			*next = record.Position + 1
			o.match(tail, &record, true)
			o.time(record.Position)
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func (o *ownTails) time(position uint64) {
	if position%timedEvery != 0 || !o.timing.Load() {
		return
	}
	if delay, ok := o.delayOf(position); ok {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.delay.AddWait(delay)
	}
}

// compare takes the next records of the whole log.
func (o *ownTails) compare(records []api.Record) {
	if len(o.byGateway) == 0 || len(records) == 0 {
		return
	}
	if records[0].Position != o.compared.Load()+1 {
		o.overtaken.Store(true)
	}
	var tail *ownTail
	for i := range records {
		if i == 0 || records[i].Gateway != records[i-1].Gateway {
			tail = o.byGateway[records[i].Gateway]
		}
		if tail != nil {
			o.match(tail, &records[i], false)
		}
	}
	o.compared.Store(records[len(records)-1].Position)
}

func (o *ownTails) match(tail *ownTail, r *api.Record, byTail bool) {
	seen := ownRecord{position: r.Position, id: r.ID}
	if !o.readsOnlyIDs() {
		seen.payload = crc32.ChecksumIEEE(r.Payload)
	}
	tail.mu.Lock()
	defer tail.mu.Unlock()
	switch {
	case tail.wrong || o.overtaken.Load():
	case len(tail.unmatched) == 0 || tail.tailLeads == byTail:
		tail.unmatched, tail.tailLeads = append(tail.unmatched, seen), byTail
	case tail.unmatched[0] != seen:
		tail.wrong = true
		o.violations.Add(check.Gap, "%s's own tail and the log differ: one has position %d next, and the other %d", tail.key.Gateway, seen.position, tail.unmatched[0].position)
	default:
		tail.unmatched = tail.unmatched[1:]
	}
}

// unmatched counts the records through a position that only one side has.
func (o *ownTails) unmatched(through uint64) (count int) {
	for _, tail := range o.byGateway {
		tail.mu.Lock()
		for i := 0; i < len(tail.unmatched) && tail.unmatched[i].position <= through && !tail.wrong && !o.overtaken.Load(); i++ {
			count++
		}
		tail.mu.Unlock()
	}
	return count
}

// finish waits for each to have all that the first reader has found of its gateway.
func (o *ownTails) finish(ctx context.Context) {
	through := o.compared.Load()
	left := func() int { return o.unmatched(through) }
	if !awaitProgress(ctx, left, func() bool { return left() == 0 }) && ctx.Err() == nil {
		o.violations.Add(check.Gap, "own tails and the log differ in %d records through position %d", left(), through)
	}
	if o.stop(); o.overtaken.Load() {
		o.note("a trim overtook a reader, so the own tails went unchecked from there")
	}
}

func (o *ownTails) stop() {
	o.cancel()
	o.workers.Wait()
}
