package ids

import (
	"errors"
	"testing"
)

func sealedNode(t testing.TB, h *history, o Options, until Urgency) *node {
	n := newNode(t, h, o)
	n.sealAndTrim(h.last())
	n.settle(until)
	return n
}

// The runs here take several replies each, so interruptions come in mid-run.
func TestTransferResumesFromAnyPeer(t *testing.T) {
	h := newHistory().grow(seeded(1), 300_000)
	peers := []*node{
		sealedNode(t, h, Options{Span: 1 << 18}, Spare),
		sealedNode(t, h, Options{Span: 5000, Stagger: 0.3}, Spare),
		sealedNode(t, h, Options{Span: 12_000, Stagger: 0.7}, Idle),
	}
	for seed := range uint64(4) {
		rng, through := seeded(seed), h.last()-seed*1000
		n := newNode(t, h, Options{Span: 4096})
		n.trimTo(through)
		var rounds, restarts int
		for wanted := true; wanted; rounds++ {
			if rounds > 40 {
				t.Fatalf("seed %d: sealed only through %d after %d restarts", seed, n.Sealed(), restarts)
			}
			if rounds%2 == 1 {
				n.disk.CrashAt(1 + rng.IntN(4))
			}
			var err error
			wanted, err = n.fetch(peers[(int(seed)+rounds)%len(peers)], through)
			if rounds%2 == 0 {
				must(t, err)
				continue
			}
			n.disk.PowerLoss(rng)
			n.open()
			wanted, restarts = true, restarts+1
		}
		if n.Sealed() != through || len(n.files(incomingPrefix)) > 0 {
			t.Fatalf("sealed through %d, with files %v", n.Sealed(), n.files(filePrefix))
		}
		n.settle(Spare)
		must(t, n.Verify())
		n.checkEvery(211)
	}
}

// A small range of a large run takes replies that mostly pass entries over.
func TestTransferFromInsideALargeRun(t *testing.T) {
	h := newHistory().grow(seeded(1), stepEntries+50_000)
	peer, n := sealedNode(t, h, Options{}, Spare), newNode(t, h, Options{})
	n.fetchAll(peer, 500)
	n.trimTo(500)
	for p := uint64(1); p <= 500; p++ {
		must(t, n.check(h.key(p), p))
	}
}

func TestTransferOvertakesTheLoop(t *testing.T) {
	h := newHistory().grow(seeded(1), 100)
	n := newNode(t, h, Options{Span: 64})
	n.apply()
	peer := sealedNode(t, h.grow(seeded(2), 400), Options{Span: 50}, Idle)
	n.fetchAll(peer, 333)
	if n.trimTo(333); n.Covered() != 333 {
		t.Fatalf("covered through %d", n.Covered())
	}
	n.settle(Idle)
	n.checkEvery(1)
}

func TestDamagedPrimaryDataIsRepairedFromPeers(t *testing.T) {
	h := newHistory().grow(seeded(1), 2000)
	n, peer := sealedNode(t, h, Options{Span: 500}, Spare), sealedNode(t, h, Options{Span: 64}, Idle)
	names := n.files(sealedPrefix)
	must(t, errors.Join(n.disk.FlipByte(names[1], 100, 1), n.disk.Remove(names[2])))
	n.open()
	var failures int
	for p := uint64(1); p <= 2000; p++ {
		if err := n.check(h.key(p), p); err != nil {
			if failures++; !errors.Is(err, ErrDamaged) || p <= 500 || p > 1500 {
				t.Fatalf("the key at %d gave %v", p, err)
			}
		}
	}
	if failures <= 500 || !n.Damaged() || n.Sealed() != 500 {
		t.Fatalf("%d failures; damaged: %v; sealed through %d", failures, n.Damaged(), n.Sealed())
	}
	if _, err := newNode(t, h, Options{}).fetch(n, 400); err != nil {
		t.Fatalf("intact data is not served: %v", err)
	}
	if _, err := n.Serve(n.Want(2000)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("serving damaged data gave %v", err)
	}
	n.fetchAll(peer, 2000)
	must(t, n.Verify())
	n.checkEvery(1)
}

func TestABadSectorIsDamage(t *testing.T) {
	h := newHistory().grow(seeded(1), 2000)
	n, peer := newNode(t, h, Options{Span: 1000}), sealedNode(t, h, Options{Span: 64}, Idle)
	n.sealAndTrim(1000)
	n.settle(Spare)
	for _, prefix := range []string{sealedPrefix, derivedPrefix} {
		must(t, n.disk.SpoilSector(n.files(prefix)[0], 0))
	}
	for p := uint64(1); p <= 2000; p++ {
		if err := n.check(h.key(p), p); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("the key at %d gave %v", p, err)
		}
	}
	if !n.Damaged() {
		t.Fatal("the damage went unnoticed")
	}
	n.fetchAll(peer, 1000)
	n.settle(Spare)
	must(t, n.Verify())
	n.checkEvery(1)
}

func TestBadMessages(t *testing.T) {
	h := newHistory().grow(seeded(1), 100)
	peer, n := sealedNode(t, h, Options{Span: 64}, Spare), newNode(t, h, Options{Span: 64})
	request := n.Want(100)
	reply, err := peer.Serve(request)
	must(t, err)
	for i := range reply {
		reply[i] ^= 1
		if n.Accept(reply) == nil || n.Accept(reply[:i]) == nil {
			t.Fatalf("a reply that was changed or cut at byte %d was accepted", i)
		}
		reply[i] ^= 1
	}
	stranger := newNode(t, h, Options{Key: [32]byte{1}})
	_, servedStranger := peer.Serve(stranger.Want(100))
	_, servedReply := peer.Serve(reply)
	for _, err := range []error{servedStranger, servedReply, stranger.Accept(reply), n.Accept(request)} {
		if !errors.Is(err, errBadMessage) {
			t.Errorf("got %v", err)
		}
	}
	if _, err := n.Serve(request); err == nil {
		t.Error("an empty index served a request")
	}
	if must(t, errors.Join(n.Accept(reply), n.Accept(reply))); n.Sealed() != 64 {
		t.Fatalf("sealed through %d after a repeated reply", n.Sealed())
	}
}
