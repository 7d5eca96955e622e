package ids

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// The fuzzers put tags and checksums right, to reach the parsing behind them.
// Give FuzzRun -fuzzminimizetime 5x, or it spends its time shrinking whole pages.

func untagged(message []byte) []byte { return message[:len(message)-tagBytes] }

func FuzzServe(f *testing.F) {
	h := newHistory().grow(seeded(1), 500)
	peer := sealedNode(f, h, Options{Span: 200}, Spare)
	f.Add(untagged(peer.encodeRequest(request{shape: shape{sealed, extent{1, 500}}})))
	f.Add(untagged(peer.encodeRequest(request{shape{sealed, extent{150, 450}}, 0, entry{sortKey: sortKeyOf(h.key(200)), place: 200}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := peer.Serve(peer.tagged(slices.Clone(data)))
		if err != nil {
			return
		}
		r, err := peer.decodeReply(message)
		must(t, err)
		for entries := r.reader(); entries.next(); {
			if e := entries.previous; e.sortKey != sortKeyOf(h.key(e.place)) {
				t.Fatalf("served the wrong key for %d", e.place)
			}
		}
	})
}

func FuzzAccept(f *testing.F) {
	peer := sealedNode(f, newHistory().grow(seeded(1), 5), Options{Span: 64}, Spare)
	reply, err := peer.Serve(peer.encodeRequest(request{shape: shape{sealed, extent{1, 5}}}))
	must(f, err)
	f.Add(untagged(reply))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := newNode(t, peer.history, peer.options)
		if err := n.Accept(n.tagged(slices.Clone(data))); err != nil && n.Sealed() != 0 {
			t.Fatalf("sealed through %d in spite of %v", n.Sealed(), err)
		}
		n.open()
		must(t, n.Verify())
	})
}

func FuzzRun(f *testing.F) {
	const writes = 300
	source := settledNode(f, writes, writes)
	f.Add(false, source.contents(source.files(derivedPrefix)[0]))
	source.sealAndTrim(writes)
	f.Add(true, source.contents(source.files(sealedPrefix)[0]))
	f.Fuzz(func(t *testing.T, isSealed bool, data []byte) {
		n, s := newNode(t, source.history, source.options), shape{derived, extent{1, writes}}
		if isSealed {
			s.kind = sealed
		}
		data = slices.Clone(data)
		for i := range len(data) / pageBytes {
			p := page(data[i*pageBytes:][:pageBytes])
			binary.LittleEndian.PutUint32(p, n.checksum(p, &run{shape: s}, uint32(i)))
		}
		n.replace(s.fileName(), withFooterChecksum(data))
		x, err := Open(n.disk, n, n.options)
		if err != nil {
			return // a newer version
		}
		_, findErr := x.Find(n.history.key(7), nil)
		_, workErr := x.Work(1<<20, true)
		for _, err := range []error{findErr, workErr, x.Verify()} {
			if err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
		}
	})
}
