package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	gatewayCount = 6
	maxOutbox    = 64
	readWait     = 3 * time.Second
)

// gateway is a source of writes. It ignores every hint.
type gateway struct {
	name string
	keys []key
	// randomIDs makes every write need a lookup in the ID index.
	randomIDs bool
	// Of the others, one has a clock that goes wrong in spells, and one an outbox that is a year behind.
	// Another has outboxes whose backlogs are an hour apart, and whose IDs are in no order within seconds.
	badClock, behind, unordered bool
	sequence                    uint64
	line                        line
}

type key struct {
	version uint32
	signer  api.Signer
}

// load is the gateways and what they have yet to see settled.
type load struct {
	gateways []*gateway
	outbox   []*content
	bundles  []*bundle
	// waiting counts the unanswered requests at each process.
	waiting map[*process]int
}

// attempt is one sending of a content.
type attempt struct {
	*content
	key    key
	forged bool
	bundle *bundle // nil if it is signed singly
	// committedBefore and keyKnown are the truth at the time it was sent.
	committedBefore, keyKnown bool

	acceptedAt time.Duration
	bound      int64
	ruledOut   bool
	answered   bool
}

func (w *world) newKey() (signer api.Signer, public []byte) {
	var secret [api.KeyBytes]byte
	binary.LittleEndian.PutUint64(secret[:], w.random.Uint64())
	return api.NewSigner(api.Synthetic, secret), secret[:]
}

func (w *world) newGateways() (registration []api.NewGateway) {
	w.load.waiting = map[*process]int{}
	for i := range gatewayCount {
		signer, public := w.newKey()
		g := &gateway{name: fmt.Sprintf("g%d", i+1), keys: []key{{1, signer}}, randomIDs: (i == 1 || i == 3) && !w.plan.allDated, badClock: i == 2, behind: i == 4, unordered: i == 5}
		w.load.gateways = append(w.load.gateways, g)
		registration = append(registration, api.NewGateway{Name: g.name, PublicKey: public})
	}
	return registration
}

func (w *world) newWrite(g *gateway) *content {
	fresh := &write{gateway: g}
	g.sequence++
	if g.randomIDs {
		binary.BigEndian.PutUint64(fresh.id[:], w.random.Uint64())
		binary.BigEndian.PutUint64(fresh.id[8:], g.sequence)
	} else {
		fresh.id = w.timedID(g)
	}
	return w.ledger.newContent(fresh, w.random.IntN(2*w.plan.payloadBytes))
}

// startLoad sends writes and reads until a time, in rushes and lulls.
func (w *world) startLoad(until time.Duration) {
	if w.now >= until {
		return
	}
	gap := w.plan.requestGap
	if rush := w.now/time.Second%3 != 0; !rush {
		gap *= 5
	}
	w.after(w.around(gap), func() { w.startLoad(until) })
	p := w.anyRunning()
	switch {
	case p == nil:
	case w.plan.deadlines && w.chance(0.3):
		w.useDeadline(p)
	case w.chance(0.2):
		w.readLatest(p, func(bool) {})
	case w.chance(0.15):
		w.sendOrdered(pick(w.random, w.load.gateways...))
	case w.plan.bundles && w.chance(0.5):
		w.sendBundles(p)
	default:
		attempts := make([]*attempt, pick(w.random, 1, 1, 2, 4, 12))
		for i := range attempts {
			attempts[i] = w.drawAttempt()
		}
		w.submit(p, attempts...)
	}
}

func (w *world) drawAttempt() *attempt {
	sent, outbox := w.ledger.contents, &w.load.outbox
	var c *content
	switch draw := w.random.IntN(100); {
	case draw < 25 && len(*outbox) > 0:
		c, *outbox = (*outbox)[0], (*outbox)[1:]
	case draw < 25 || draw >= 45 || len(sent) == 0:
		c = w.newWrite(pick(w.random, w.load.gateways...))
	case draw < 35: // resent, most likely while the first is in flight
		c = pick(w.random, sent[max(len(sent)-8, 0):]...)
	case draw < 40:
		c = pick(w.random, sent...)
	case draw < 43: // a cancellation, which may race with its write or come first
		c = pick(w.random, sent[max(len(sent)-8, 0):]...)
		c = w.ledger.voidOf(c.write)
	default: // a conflict, or a race between two payloads
		c = w.ledger.newContent(pick(w.random, sent[pick(w.random, 0, max(len(sent)-8, 0)):]...).write, 0)
	}
	if !c.mayGoAlone() {
		c = w.newWrite(c.gateway)
	}
	return w.spoil(c.attempt())
}

// spoil gives some attempts an old key, an unknown key or a false signature.
func (w *world) spoil(a *attempt) *attempt {
	switch draw := w.random.IntN(100); {
	case draw < 10:
		a.key = pick(w.random, a.gateway.keys...)
	case draw == 10:
		a.forged = true
	case draw == 11:
		a.key.version, a.forged = a.key.version+1, true
	}
	return a
}

func (c *content) attempt() *attempt {
	return &attempt{content: c, key: c.gateway.keys[len(c.gateway.keys)-1]}
}

func (w *world) sign(a *attempt) api.Write {
	out := api.Write{Gateway: a.gateway.name, ID: a.id, Payload: a.payload, KeyVersion: a.key.version, Void: a.content == a.void}
	signature := a.key.signer.Sign(out.AppendSigned(nil, api.LogID(w.ledger.state.Cluster().LogId)))
	if a.forged {
		signature[0]++
	} else if out.Void {
		w.ledger.voids.add(signature, a.content)
	}
	out.Signature = signature[:]
	return out
}

func (w *world) submit(p *process, attempts ...*attempt) {
	w.request(p, nil, attempts, func([]api.Result) {})
}

// request sends one request, which is ordered unless order is nil. If the process
// dies, its outcomes stay unknown.
func (w *world) request(p *process, order *api.Order, attempts []*attempt, answered func([]api.Result)) {
	writes, results := make([]api.Write, len(attempts)), make([]api.Result, len(attempts))
	for i, a := range attempts {
		writes[i] = w.sign(a)
		writes[i].Epoch = w.ledger.state.Cluster().Epoch
		a.committedBefore = a.position != 0
		a.keyKnown = w.ledger.state.Gateways.ByName(a.gateway.name).Key(a.key.version) != nil
	}
	w.signBundles(attempts, writes)
	answer := func() {
		w.load.waiting[p]--
		w.checkBundleAnswers(p, attempts, results)
		for i, a := range attempts {
			w.onResult(p, a, results[i])
		}
		answered(results)
	}
	done := func() {
		if !p.dead {
			w.after(0, answer)
		}
	}
	w.load.waiting[p]++
	p.do(func() {
		p.spawn(false, func() {
			if order != nil {
				p.node.Ingress.SubmitOrdered(*order, writes, results, done)
			} else {
				p.node.Ingress.Submit(writes, results, done)
			}
		}, func() { w.onSubmitted(p, attempts, results) })
	})
}

func (w *world) onSubmitted(p *process, attempts []*attempt, results []api.Result) {
	bound := w.ledger.boundInForce()
	for i, a := range attempts {
		if a.ruledOut = results[i].Outcome != ""; !a.ruledOut {
			a.acceptedAt, a.bound = w.now, bound
			a.accepted = append(a.accepted, a)
			a.possible++
			p.unforwarded[a.content]++
		}
	}
}

// onResult holds an answer to the truth.
func (w *world) onResult(p *process, a *attempt, r api.Result) {
	w.trace(uint64(a.serial), r.Position, uint64(r.RetryAfterMS))
	a.answered = true
	l, witness := &w.ledger, "an answer from "+p.name
	truthful := !a.forged || r.Outcome == api.Refused
	switch {
	case r.Outcome == api.Committed:
		l.commit(a.content, r.Position, witness)
		truthful = truthful && (r.Duplicate || !a.receipted && !a.committedBefore)
		a.receipted = a.receipted || !r.Duplicate
	case r.Outcome == api.Refused || r.Outcome == api.Unknown:
		// Overload is refused on the spot, before the write can wait for anything.
		overload := r.Reason == api.OverCapacity || r.Reason == api.OverShare
		truthful = truthful && (r.RetryAfterMS > 0 || r.Reason == api.Unbundle && a.bundle != nil || r.Reason == api.Late && w.plan.deadlines) && (!overload || a.ruledOut)
		if len(w.load.outbox) < maxOutbox && w.chance(0.7) {
			w.load.outbox = append(w.load.outbox, a.content)
		}
	case r.Reason == api.Conflict:
		l.place(a.write, r.Position, witness)
		l.checkVoid(a.write, r.Void, witness)
		a.lost = true
	case r.Reason == api.TooOld:
		l.onTooOld(p, a.write, r.Position)
	case r.Reason == api.RetiredKey:
		truthful = r.Position == 0
		l.onceAt(l.highestApplied, func() {
			if a.key.version > l.state.Gateways.ByName(a.gateway.name).Retired {
				w.failf("%s called the key of ID %s retired, and it was not", p, a.id)
			}
		})
	case r.Reason == api.UnknownKey:
		truthful = !a.keyKnown
	case r.Reason == api.Malformed:
		truthful = a.bundle != nil && a.bundle.hasAnIDTwice()
	default:
		truthful = r.Reason == api.BadSignature && a.forged
	}
	if !truthful {
		w.failf("%s gave a wrong answer for ID %s: %+v", p, a.id, r)
	}
	if !a.ruledOut && (r.Duplicate || r.Outcome == api.Refused || r.Outcome == api.Invalid) {
		a.ruledOut = true
		a.possible--
	}
	l.checkFate(a.content)
	switch {
	case r.Duplicate:
		w.reach("duplicate")
	case r.Outcome == api.Committed:
		w.reach("committed")
	default:
		w.reach(string(r.Reason))
	}
}

// readLatest is a linearizable read. It must see all that was committed before it began.
func (w *world) readLatest(p *process, done func(served bool)) {
	p.onLoop(func() {
		floor := w.ledger.last
		p.node.Barrier(readWait, func(ok bool) {
			if !ok {
				done(false)
				return
			}
			w.readOnceShown(p, floor, p.node.Reader.Committed(), w.now+readWait, done)
		})
	})
}

// readOnceShown waits, as a server does, for records that too few validators may hold.
func (w *world) readOnceShown(p *process, floor, committed uint64, deadline time.Duration, done func(served bool)) {
	if shown, _ := p.node.Reader.Applied(); shown < committed {
		if p.node.Info().Epoch == api.FirstEpoch {
			w.failf("%s shows only position %d of %d, and its log was never recovered", p, shown, committed)
		}
		if w.now >= deadline {
			done(false)
		} else {
			p.after(10*ms, func() { p.do(func() { w.readOnceShown(p, floor, committed, deadline, done) }) })
		}
		return
	}
	w.reach("linearizable read")
	if applied, _ := p.node.Reader.Applied(); applied < floor {
		w.failf("a read through %s ends at position %d, and %d was committed before it began", p, applied, floor)
	}
	served := true
	for _, position := range []uint64{floor, 1 + w.random.Uint64N(floor+1)} {
		if known := w.ledger.at[position]; known != nil && position <= floor {
			served = w.ledger.lookUp(p, known) && served
			w.ledger.read(p, position, 8)
		}
	}
	done(served)
}
