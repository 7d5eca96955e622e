package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const maxPayload = 256 << 10

// makeMischief adds the writes that no tidy gateway would send. Each trick starts from an acknowledged write.
func (r *recorder) makeMischief(c *crew) {
	play := func(period time.Duration, trick func(*gateway, write)) {
		c.repeat(period, func() {
			if old, ok := r.anyKept(); ok {
				trick(r.gateways[old.Gateway], old)
			}
		})
	}
	send := func(writes ...write) { r.send(r.anyRoute(), classMischief, writes...) }
	race := func(a, b write) {
		var wg sync.WaitGroup
		wg.Go(func() { send(a) })
		send(b)
		wg.Wait()
	}
	for range 3 { // so that one held up by a paused validator does not stop the rest
		play(100*time.Millisecond, func(_ *gateway, old write) { send(old) })
		play(200*time.Millisecond, func(_ *gateway, old write) { send(r.altered(old)) })
		play(100*time.Millisecond, func(_ *gateway, _ write) {
			w := r.keptNear(r.first.Load())
			race(w, r.altered(w))
		})
		play(200*time.Millisecond, func(g *gateway, old write) { send(spoil(g, old)) })
		play(300*time.Millisecond, func(g *gateway, _ write) {
			w := g.fresh()
			race(w, w)
		})
		play(300*time.Millisecond, func(g *gateway, _ write) {
			w := g.fresh()
			race(w, r.altered(w))
		})
		play(500*time.Millisecond, func(g *gateway, old write) {
			w := g.fresh()
			send(w, spoil(g, old), w, r.altered(w), old, g.sign(g.newID(), nil))
		})
	}
	// A clock that is far ahead must not make its gateway's other IDs too old. One that is behind may get that answer.
	play(200*time.Millisecond, func(g *gateway, _ write) {
		skews := []time.Duration{-time.Hour, 5 * time.Second, 20 * time.Second, day, 365 * day}
		w := g.sign(datedID(time.Now().Add(skews[rand.IntN(len(skews))])), randomBytes(32))
		if a := r.send(r.anyRoute(), classMischief, w)[0]; a.Outcome == committed {
			r.keep(w, a.Position)
		} else {
			send(w) // an answer of too_old is final
		}
	})
	// Another gateway's ID is free for this one.
	play(500*time.Millisecond, func(g *gateway, _ write) {
		if other, ok := r.anyKept(); ok {
			send(g.sign(other.uuid(), randomBytes(16)))
		}
	})
	play(500*time.Millisecond, func(g *gateway, _ write) { r.comeAndGo(g.log) })
	play(5*time.Second, func(g *gateway, _ write) {
		w := g.sign(g.newID(), randomBytes(maxPayload+1))
		w.flaw = "too_large"
		send(w)
	})
}

// comeAndGo registers a gateway and revokes it. Each change must hold at once, through any validator.
func (r *recorder) comeAndGo(log uuid) {
	s := newSigner(log, fmt.Sprintf("brief-%x", randomBytes(8)))
	if r.api.addGateways(r.anyNode(), s) != nil {
		return
	}
	before := s.sign(timeOrderedID(), randomBytes(32))
	if r.send(r.anyNode(), classMischief, before)[0].Outcome != committed {
		return
	}
	if r.api.command(r.anyNode(), "/v1/admin", map[string]any{"revoke_gateway": map[string]any{"name": s.name}}) != nil {
		return
	}
	after := s.sign(timeOrderedID(), randomBytes(32))
	after.flaw, before.flaw = "retired_key", "retired_key"
	r.send(r.anyNode(), classMischief, after, before)
}

// goAstray sends a good write, or a read, that names another log.
func (r *recorder) goAstray() {
	w := r.orderly[0].fresh()
	s, path, body := stray{Write: w.digest()}, "/v1/write", any(w)
	if rand.IntN(2) == 0 {
		s, path, body = stray{}, "/v1/records?limit=1", nil
	}
	s.call, _ = r.api.naming(randomID()).do(r.anyNode(), path, body, &s.failure) // a failure shows as HTTP 0
	r.out.add(history{Strays: []stray{s}})
}

// altered is a well-signed write with w's ID and another payload.
func (r *recorder) altered(w write) write {
	return r.gateways[w.Gateway].sign(w.uuid(), randomBytes(32))
}

// uuid is for the recorder's own writes, whose IDs always parse.
func (k key) uuid() uuid {
	id, _ := parseUUID(k.ID)
	return id
}

// spoil returns a write with one flaw.
func spoil(g *gateway, old write) write {
	w, flaw := g.fresh(), "bad_signature"
	switch rand.IntN(8) {
	case 0:
		w.Signature[rand.IntN(len(w.Signature))] ^= 1
	case 1:
		w.Payload[0] ^= 1
	case 2:
		w = signer{randomID(), g.name, g.secret}.sign(g.newID(), w.Payload)
	case 3:
		w = newSigner(g.log, g.name).sign(old.uuid(), old.Payload)
	case 4:
		w, flaw = newSigner(g.log, strings.ToUpper(g.name)).sign(g.newID(), w.Payload), "unknown_gateway"
	case 5:
		w.KeyVersion, flaw = 2, "unknown_key"
	case 6:
		w, flaw = g.sign(uuid{}, w.Payload), "malformed"
	case 7:
		w.Signature = w.Signature[1:]
	}
	w.flaw = flaw
	return w
}
