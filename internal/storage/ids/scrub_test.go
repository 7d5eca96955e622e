package ids

import (
	"errors"
	"slices"
	"testing"
)

// scrubPass returns how often one pass reported damage.
func (n *node) scrubPass(stepBytes int) (found int) {
	n.t.Helper()
	for at := (ScrubCursor{Position: 1}); at.Position != 0; {
		read, err := n.Scrub(&at, stepBytes)
		if errors.Is(err, ErrDamaged) {
			found++
		} else if err != nil || read > stepBytes+2*pageBytes {
			n.t.Fatalf("a step of %d bytes read %d: %v", stepBytes, read, err)
		}
	}
	return found
}

func TestTheScrubFindsAnyHarmToSealedIDs(t *testing.T) {
	const trimmed = 4096
	rng := seeded(1)
	h := newHistory().grow(rng, trimmed+500)
	n, peer := newNode(t, h, Options{Span: 1024}), newNode(t, h, Options{Span: 1024})
	n.sealAndTrim(trimmed)
	peer.sealAndTrim(trimmed)
	if n.scrubPass(pageBytes) != 0 {
		t.Fatal("an intact index was called damaged")
	}
	for round := range 200 {
		names := n.files(sealedPrefix)
		name := names[rng.IntN(len(names))]
		data := n.contents(name)
		switch round % 4 {
		case 0:
			must(t, n.disk.Remove(name))
		case 1:
			n.replace(name, data[:rng.IntN(len(data))])
		default:
			harmed := slices.Clone(data)
			harmed[len(data)-1-rng.IntN([]int{200, len(data)}[round%2])] ^= 1 << rng.IntN(8)
			n.replace(name, harmed)
		}
		step := pageBytes << rng.IntN(5)
		if first, second := n.scrubPass(step), n.scrubPass(step); first != 1 || second != 0 || !n.Damaged() {
			t.Fatalf("round %d: two passes reported %s %d and %d times", round, name, first, second)
		}
		if n.fetchAll(peer, trimmed); n.Damaged() {
			t.Fatalf("round %d: %s was not repaired", round, name)
		}
		must(t, n.Verify())
	}
	n.checkEvery(7)
}
