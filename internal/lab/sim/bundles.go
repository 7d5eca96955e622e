package sim

import (
	"encoding/binary"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// bundle is contents of one gateway that were signed together. At most one is a void, which the checks know by the signature.
type bundle struct {
	contents []*content
	seed     api.Seed
}

// allowBundles leaves one gateway, and all of a log that has yet to be upgraded, to attemptBundle.
func (w *world) allowBundles() {
	if w.plan.bundles && w.ledger.state.Level() >= record.Level6 {
		for _, g := range w.load.gateways[1:] {
			w.insist(&api.Command{SetBundles: &api.SetBundles{Name: g.name, Allowed: true}})
			w.await("bundles are allowed", w.operator.busy)
		}
	}
}

// sendBundles sends one request with a bundle or two, and perhaps a single write.
func (w *world) sendBundles(p *process) {
	var attempts []*attempt
	for range pick(w.random, 1, 1, 2) {
		attempts = append(attempts, w.attemptBundle(w.drawBundle())...)
		if w.chance(0.2) {
			attempts = append(attempts, w.drawAttempt())
		}
	}
	w.submit(p, attempts...)
}

// drawBundle gives a new one, a copy of an earlier one, or one that overlaps it as another outbox's would.
func (w *world) drawBundle() *bundle {
	sent, draw := w.load.bundles, w.random.IntN(100)
	var contents []*content
	if draw < 50 && len(sent) > 0 {
		earlier := pick(w.random, sent[pick(w.random, 0, max(len(sent)-3, 0), max(len(sent)-3, 0)):]...)
		if draw < 20 && !slices.ContainsFunc(earlier.contents, func(c *content) bool { return !c.mayGoAlone() }) {
			return earlier
		}
		contents = slices.DeleteFunc(shuffled(w.random, earlier.contents), func(c *content) bool { return !c.mayGoAlone() || w.chance(0.3) })
	}
	if len(contents) == 0 {
		contents = append(contents, w.newWrite(pick(w.random, w.load.gateways...)))
	}
	for range pick(w.random, 0, 1, 2, 7) {
		contents = slices.Insert(contents, w.random.IntN(len(contents)+1), w.newWrite(contents[0].gateway))
	}
	hasVoid := slices.ContainsFunc(contents, func(c *content) bool { return c == c.void })
	switch at, draw := w.random.IntN(len(contents)), w.random.IntN(100); {
	case draw < 8 && !hasVoid:
		contents[at] = w.ledger.voidOf(contents[at].write)
	case draw < 12:
		contents[at] = w.ledger.newContent(contents[at].write, 0)
	case draw < 14:
		contents = append(contents, w.ledger.newContent(contents[at].write, 0))
	}
	return w.newBundle(contents)
}

func (w *world) newBundle(contents []*content) *bundle {
	b := &bundle{contents: contents}
	binary.LittleEndian.PutUint64(b.seed[:], w.random.Uint64())
	w.load.bundles = append(w.load.bundles, b)
	return b
}

// attemptBundle, in a storm, also has the operator allow the gateway bundles, and now and then forbid them.
func (w *world) attemptBundle(b *bundle) []*attempt {
	first := w.spoil(b.contents[0].attempt())
	g := w.ledger.state.Gateways.ByName(first.gateway.name)
	if w.now < w.faultsEnd && w.ledger.state.Level() >= record.Level6 && (!g.Bundles && w.chance(0.2) || w.chance(0.003)) {
		w.sendOnce(&api.Command{SetBundles: &api.SetBundles{Name: g.Name, Allowed: !g.Bundles}}, nil)
	}
	attempts := make([]*attempt, len(b.contents))
	for i, c := range b.contents {
		attempts[i] = &attempt{content: c, key: first.key, forged: first.forged, bundle: b}
	}
	return attempts
}

// eachBundle visits the bundles of a request, by where they begin.
func eachBundle(attempts []*attempt, visit func(at int, b *bundle)) {
	for at := 0; at < len(attempts); at++ {
		if b := attempts[at].bundle; b != nil {
			visit(at, b)
			at += len(b.contents) - 1
		}
	}
}

// signBundles replaces the signatures of the writes that are in them.
func (w *world) signBundles(attempts []*attempt, writes []api.Write) {
	eachBundle(attempts, func(at int, b *bundle) {
		attempts[at].key.signer.SignBundle(api.LogID(w.ledger.state.Cluster().LogId), b.seed, writes[at:][:len(b.contents)])
		signature := (*[api.SignatureBytes]byte)(writes[at].Signature)
		if attempts[at].forged {
			signature[0]++
			return
		}
		w.ledger.bundles[*signature] = b
		for _, c := range b.contents {
			if c == c.void {
				w.ledger.voids.addBundled(*signature, c)
			}
		}
	})
}

func (b *bundle) hasAnIDTwice() bool {
	for i, c := range b.contents {
		if slices.ContainsFunc(b.contents[:i], func(earlier *content) bool { return earlier.write == c.write }) {
			return true
		}
	}
	return false
}

// checkBundleAnswers fails if an attempt is said to have committed only in part.
func (w *world) checkBundleAnswers(p *process, attempts []*attempt, results []api.Result) {
	eachBundle(attempts, func(at int, b *bundle) {
		own := results[at:][:len(b.contents)]
		made := slices.IndexFunc(own, func(r api.Result) bool { return r.Outcome == api.Committed && !r.Duplicate })
		for i, r := range own {
			if made >= 0 && r.Outcome != api.Unknown && (r.Outcome != api.Committed || r.Duplicate || r.Position != own[made].Position+uint64(i-made)) {
				w.failf("%s answers a bundle with %+v", p, own)
			}
			if r.Reason == api.Unbundle && own[0].Message == "" && attempts[at+i].committedBefore { // an ingress that says so gives a cause
				w.failf("%s says to unbundle ID %s, which had committed", p, b.contents[i].id)
			}
		}
		if len(own) > 1 && !slices.ContainsFunc(own, func(r api.Result) bool { return !r.Duplicate }) {
			w.reach("bundle of duplicates")
		}
	})
}

// checkBundles holds an entry to the invariant: each bundle in it is one that was sent, complete and consecutive.
func (l *ledger) checkBundles(entry []api.Record) {
	for at := 0; at < len(entry); at++ {
		first := &entry[at]
		if first.Bundle.Count == 0 {
			continue
		}
		sent := l.bundles[[api.SignatureBytes]byte(first.Signature)]
		if sent == nil || at+len(sent.contents) > len(entry) {
			l.w.failf("position %d begins a bundle that was never sent, or that its entry does not hold whole", first.Position)
		}
		for i, c := range sent.contents {
			if l.at[first.Position+uint64(i)].winner != c {
				l.w.failf("position %d does not hold record %d of its bundle", first.Position+uint64(i), i)
			}
		}
		key := l.state.Gateways.ByName(first.Gateway).Key(first.KeyVersion)
		if err := api.VerifyBundle(api.Synthetic, key, api.LogID(l.state.Cluster().LogId), entry[at:][:len(sent.contents)]); err != nil {
			l.w.failf("the bundle at position %d: %v", first.Position, err)
		}
		l.w.reach("bundle in the log")
		at += len(sent.contents) - 1
	}
}
