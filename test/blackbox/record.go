package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	warmUp      = 4 * time.Second
	steadyTime  = 6 * time.Second
	calmTime    = 6 * time.Second
	drainLimit  = 60 * time.Second
	outageLimit = 5 * time.Second // within which another leader takes over
	rejoinLimit = 3 * time.Minute
	idleTime    = 6 * time.Second // long enough for a tail's keep-alive
	keptLimit   = 100_000
)

// script is what happens to the cluster while it is recorded.
type script struct {
	// faults runs during the rush, and undoes all that it did before it returns.
	faults func(context.Context) error
	// drained, if set, runs once the backlog's drain has been timed.
	drained func() error
	// outboxes, if set, is where to run two outboxes that trade during the faults.
	outboxes *host
}

// recorder plays gateways and readers, and writes down what they see. It judges nothing.
type recorder struct {
	api      client
	out      *historyWriter
	log      uuid
	epoch    int64
	gateways map[string]*gateway
	orderly  []*gateway      // these write only in order
	highest  atomic.Uint64   // the highest position acknowledged
	first    atomic.Uint64   // the first position that some validator last said that it held
	applied  []atomic.Uint64 // what each validator last said that it had applied

	mu   sync.Mutex
	kept []write // some acknowledged writes, to send again
}

func record(ctx context.Context, api client, out *historyWriter, l load, play script) error {
	r := &recorder{api: api, out: out, applied: make([]atomic.Uint64, len(api.endpoints))}
	if err := r.register(ctx, l); err != nil {
		return err
	}
	watchers, quiet, loud := newCrew(ctx), newCrew(ctx), newCrew(ctx)
	defer watchers.stop()
	defer quiet.stop()
	defer loud.stop()
	r.watch(watchers)
	for _, g := range r.gateways {
		if g.class == classLight {
			quiet.start(func(ctx context.Context) { g.run(ctx, r) })
		} else {
			loud.start(func(ctx context.Context) { g.run(ctx, r) })
		}
	}
	r.makeMischief(quiet)

	sleep(ctx, warmUp)
	out.beginStage(stageSteady)
	sleep(ctx, steadyTime)
	out.beginStage(stageFaults)
	// These start only now, so that they take no part in the shares of the steady overload.
	r.writeInOrder(loud)
	r.startSearches(quiet)
	quiet.repeat(time.Second, r.replayCommands)
	quiet.repeat(200*time.Millisecond, r.goAstray)
	var merchants []*merchant
	if play.outboxes != nil {
		var err error
		merchants, err = openMerchants(ctx, play.outboxes)
		defer shutAll(merchants)
		defer loud.stop()
		if err != nil {
			return err
		}
		for _, m := range merchants {
			loud.repeat(10*time.Millisecond, m.sell)
		}
	}
	if err := play.faults(ctx); err != nil {
		return err
	}
	loud.cancel()
	out.beginStage(stageCalm)
	sleep(ctx, calmTime)
	quiet.stop()
	loud.stop()

	// The waits only pace the recording. Whether they were met in time is for the checker to say.
	await(ctx, drainLimit, r.drained)
	sleep(ctx, idleTime)
	if play.drained != nil {
		if err := play.drained(); err != nil {
			return err
		}
	}
	for _, m := range merchants {
		out.add(history{Ledgers: []ledger{m.settle(ctx)}})
	}
	await(ctx, rejoinLimit, r.whole)
	out.beginStage(stageAudit)
	r.audit(ctx)
	watchers.stop()
	if ctx.Err() == nil {
		out.beginStage(stageDone)
	}
	return ctx.Err()
}

func (r *recorder) register(ctx context.Context, l load) error {
	var leader sample
	if !await(ctx, outageLimit, func() (ok bool) { leader, ok = r.api.leader(); return ok }) {
		_, err := r.api.do(0, "/healthz", nil, nil)
		return errors.Join(errors.New("no endpoint says that it leads; check the addresses, the CA and the token"), err)
	}
	log, err := parseUUID(leader.Status.LogID)
	if err != nil {
		return err
	}
	r.out.add(history{Header: &header{historyVersion, r.api.endpoints, leader.Status, len(r.api.proxies), len(r.api.edges)}})
	r.log, r.epoch = log, leader.Status.Epoch
	r.gateways, r.orderly = newGateways(log, l), newOrderlyGateways(log)
	var signers []signer
	for _, g := range slices.AppendSeq(slices.Clone(r.orderly), maps.Values(r.gateways)) {
		signers = append(signers, g.signer)
	}
	_, err = r.api.addGatewaysAtLeader(ctx, signers...)
	return err
}

func (c client) addGateways(node int, signers ...signer) error {
	var rows []map[string]any
	for _, s := range signers {
		rows = append(rows, map[string]any{"name": s.name, "public_key": s.secret.Public()})
	}
	return c.command(node, "/v1/admin", map[string]any{"add_gateways": rows})
}

// addGatewaysAtLeader outlasts a change of leader, and returns the one that took the command.
func (c client) addGatewaysAtLeader(ctx context.Context, signers ...signer) (node int, err error) {
	await(ctx, outageLimit, func() bool {
		leader, _ := c.leader()
		node, err = leader.Node, c.addGateways(leader.Node, signers...)
		return !errors.Is(err, errOutage)
	})
	return node, err
}

func (r *recorder) anyNode() int { return rand.IntN(len(r.api.endpoints)) }

// anyRoute is a proxy one time in three, and otherwise an edge one time in four, if there are any.
func (r *recorder) anyRoute() int {
	if len(r.api.proxies) > 0 && rand.IntN(3) == 0 {
		return len(r.api.endpoints) + rand.IntN(len(r.api.proxies))
	}
	if len(r.api.edges) > 0 && rand.IntN(4) == 0 {
		return len(r.api.endpoints) + len(r.api.proxies) + rand.IntN(len(r.api.edges))
	}
	return r.anyNode()
}

func (r *recorder) drained() bool {
	for node := range r.api.endpoints {
		if s, ok := r.api.status(node); ok && s.Status.Ingress.Writes+s.Status.Ingress.Unresolved > 0 {
			return false
		}
	}
	return true
}

func (r *recorder) whole() bool {
	leader, ok := r.api.leader()
	return ok && len(leader.Status.currentVoters()) == len(r.api.endpoints)
}

// send makes one attempt at the writes, with no token, and returns a result for each.
func (r *recorder) send(node int, c class, writes ...write) []attempt {
	return r.post(node, request{Class: c, Batch: len(writes) > 1}, writes)
}

// post fills in req and records it. Ordered requests name the log and others do not, so that both ways are used.
func (r *recorder) post(node int, req request, writes []write) []attempt {
	gateway, path, body := r.api.withToken(""), "/v1/write", any(writes[0])
	if req.Order != nil {
		gateway, path, body = gateway.naming(r.log), "/v1/writes", map[string]any{"writes": writes, "order": req.Order}
	} else if req.Batch {
		path, body = "/v1/writes", map[string]any{"writes": writes}
	}
	var reply struct {
		result
		Results []result `json:"results"`
	}
	var err error
	req.call, err = gateway.do(node, path, body, &reply)

	whole := reply.result
	if netErr, ok := errors.AsType[*net.OpError](err); ok && netErr.Op == "dial" {
		whole = result{Outcome: unsent}
	} else if err != nil || whole.Outcome == "" {
		whole = result{Outcome: unanswered}
	}
	for i, w := range writes {
		a := attempt{key: w.key, result: whole, Digest: w.digest(), Flaw: w.flaw, After: w.after}
		if req.HTTP == http.StatusOK && len(reply.Results) == len(writes) {
			a.result = reply.Results[i]
		}
		if a.Outcome == committed {
			a.Trace = w.Signature[:min(len(w.Signature), traceBytes)]
		}
		if a.Outcome == committed && a.Position > r.highest.Load() {
			r.highest.Store(a.Position) // a lost race only aims a reader a little lower
		}
		req.Attempts = append(req.Attempts, a)
	}
	r.out.add(history{Requests: []request{req}})
	return req.Attempts
}

func (r *recorder) keep(w write, position uint64) {
	w.position = position
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.kept) < keptLimit {
		r.kept = append(r.kept, w)
	} else {
		r.kept[rand.IntN(keptLimit)] = w
	}
}

// anyKept returns an acknowledged write of any age.
func (r *recorder) anyKept() (write, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.kept) == 0 {
		return write{}, false
	}
	return r.kept[rand.IntN(len(r.kept))], true
}

// keptNear returns the closest to a position, on either side, of some acknowledged writes.
func (r *recorder) keptNear(position uint64) (closest write) {
	distance := func(w write) uint64 { return max(w.position, position) - min(w.position, position) }
	for i := range 100 {
		if w, _ := r.anyKept(); i == 0 || distance(w) < distance(closest) {
			closest = w
		}
	}
	return closest
}

// audit reads all that each validator holds, then asks again about writes of every age.
func (r *recorder) audit(ctx context.Context) {
	var wg sync.WaitGroup
	for node := range r.api.endpoints {
		wg.Go(func() {
			r.readAll(ctx, node)
			for range 50 {
				if w, ok := r.anyKept(); ok {
					r.lookUp(node, w.key, 0)
					r.send(node, classMischief, w, r.altered(w))
				}
			}
		})
	}
	wg.Wait()
}

func (r *recorder) readAll(ctx context.Context, node int) {
	var from uint64
	await(ctx, drainLimit, func() bool {
		for {
			page := r.readPage(node, readAudit, from, 10_000, 0)
			if page.HTTP != http.StatusOK || page.Next <= from && page.Next <= page.Last {
				from = max(from, page.First)
				return false
			}
			if from = page.Next; from > page.Last {
				return true
			}
		}
	})
}

// crew is a set of goroutines that are stopped together.
type crew struct {
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
}

func newCrew(parent context.Context) *crew {
	ctx, cancel := context.WithCancel(parent)
	return &crew{ctx: ctx, cancel: cancel}
}

func (c *crew) start(work func(context.Context)) { c.wg.Go(func() { work(c.ctx) }) }

// repeat runs step over and over, with a pause of about period between runs.
func (c *crew) repeat(period time.Duration, step func()) {
	c.start(func(ctx context.Context) {
		for sleep(ctx, jitter(period)) {
			step()
		}
	})
}

func (c *crew) stop() {
	c.cancel()
	c.wg.Wait()
}

func jitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }

func (k key) String() string { return fmt.Sprintf("%s/%s", k.Gateway, k.ID) }
