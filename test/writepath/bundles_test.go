package writepath

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestNoOrderOfStagesPartsABundleOrLeavesOneWaiting(t *testing.T) {
	reached := map[string]int{}
	for seed := range *seeds {
		w := newWorld(t, seed, reached)
		w.allowBundles()
		w.settle()
		b := &bundler{world: w}
		for range 6 {
			w.runUnevenly(1000, b.sendUnordered, b.sendUnordered, b.sendCrossed, b.resend)
		}
		w.settle()
		b.checkLog()
	}
	t.Log(reached)
	for _, answer := range []string{"bundle", "bundle of duplicates", "unbundle", "conflict", "voided", "malformed", "lookups_busy", "retired_key", "out_of_order"} {
		if reached[answer] == 0 {
			t.Errorf("no run reached %s", answer)
		}
	}
}

func (w *world) allowBundles() {
	for g := range gateways {
		command, err := state.Encode(&api.Command{SetBundles: &api.SetBundles{Name: gatewayName(g), Allowed: true}})
		w.must(err)
		data, err := proto.Marshal(command)
		w.must(err)
		w.entries = append(w.entries, record.CommandData(data))
	}
}

// bundler is outboxes that hold the same writes, and bundle them each in its own way.
type bundler struct {
	*world
	lastID [gateways]uint64
}

// someWrites gives a gateway's new IDs and recent ones in any order, singly and in bundles.
func (b *bundler) someWrites() (writes []api.Write) {
	gateway, repeats := b.random.IntN(gateways), pick(b.random, 0, 0.1, 0.6)
	for range pick(b.random, 1, 2, 4) {
		unit := make([]api.Write, pick(b.random, 1, 1, 2, 3, 9))
		for i := range unit {
			id, content := b.lastID[gateway]+1, 0
			if b.random.Float64() < repeats {
				id, content = id-b.random.Uint64N(min(id, pick[uint64](b.random, 6, 20, 100))), pick(b.random, 0, 0, 0, 0, 1, 2)
			}
			b.lastID[gateway], unit[i] = max(b.lastID[gateway], id), b.newWrite(gateway, id, content)
		}
		if len(unit) > 1 || b.random.IntN(4) == 0 {
			signer(gateway, unit[0].KeyVersion).SignBundle(api.LogID{}, api.Seed{byte(b.random.Uint32()), byte(b.random.Uint32())}, unit)
		}
		writes = append(writes, unit...)
	}
	return writes
}

func (b *bundler) sendUnordered() { b.submit(&request{writes: b.someWrites()}) }

// sendCrossed sends ordered requests whose orders disagree, so that each may hold an ID that the other waits for.
func (b *bundler) sendCrossed() { b.submit(&request{writes: b.someWrites(), order: &api.Order{}}) }

func (b *bundler) resend() {
	if n := len(b.requests); n > 0 {
		earlier := b.requests[n-1-b.random.IntN(min(n, pick(b.random, 2, 10, 100)))]
		b.submit(&request{writes: earlier.writes, order: earlier.order})
	}
}

// checkLog finds each record of the log in an attempt that was not turned away, with all that was signed with it.
func (b *bundler) checkLog() {
	explained := make([]bool, len(b.log))
	for _, r := range b.requests {
		var count int
		for at := 0; at < len(r.writes); at += count {
			count, _ = api.SignedTogether(r.writes[at:])
			writes, results := r.writes[at:][:count], r.results[at:][:count]
			position := b.at[b.keyOf(&writes[0])]
			stored := position != 0 && b.holds(position, writes)
			made := slices.ContainsFunc(results, func(r api.Result) bool { return r.Outcome == api.Committed && !r.Duplicate })
			turnedAway := slices.ContainsFunc(results, func(r api.Result) bool {
				return r.Outcome == api.Refused || r.Outcome == api.Invalid || r.Duplicate
			})
			switch {
			case made && (turnedAway || !stored):
				b.failf("a bundle was answered %+v, and the log holds it whole: %v", results, stored)
			case stored && !turnedAway:
				copy(explained[position-1:], slices.Repeat([]bool{true}, count))
			}
			if count > 1 && made {
				b.reached["bundle"]++
			} else if count > 1 && !slices.ContainsFunc(results, func(r api.Result) bool { return !r.Duplicate }) {
				b.reached["bundle of duplicates"]++
			}
			if made && r.order != nil && slices.ContainsFunc(r.writes[:at], func(w api.Write) bool { return b.at[b.keyOf(&w)]-1 >= position-1 }) {
				b.failf("position %d was to follow a write that is later, or is not in the log", position)
			}
		}
	}
	if i := slices.Index(explained, false); i >= 0 {
		b.failf("position %d is in no whole bundle or single write that may have committed", i+1)
	}
}

// holds reports whether the log has exactly these writes from a position on, in one entry.
func (b *bundler) holds(position uint64, writes []api.Write) bool {
	log := b.log[position-1:]
	for i, w := range writes {
		if i == len(log) || log[i].index != log[0].index || log[i].ID != w.ID || log[i].Void != w.Void || !bytes.Equal(log[i].Payload, w.Payload) ||
			!bytes.Equal(log[i].Signature, writes[0].Signature) || log[i].Bundle != (api.BundlePlace{Index: uint16(i), Bundle: writes[0].Bundle}) {
			return false
		}
	}
	return true
}
