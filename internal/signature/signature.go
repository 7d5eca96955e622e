// Package signature checks Ed25519 signatures eight at a time, one in each lane of the
// processor's vector registers.
//
// This is not batch verification, whose one combined equation accepts some signatures
// that crypto/ed25519 refuses. Each lane works out that package's own equation, and so
// gives its verdict on every input. The busiest keys get tables, which save most of the
// work. On a processor without AVX-512 IFMA, that package checks for all other keys.
// Nothing here is secret, so nothing needs to take constant time.
package signature

import (
	"crypto/ed25519"
	"slices"
	"sync"
)

// Verification is a signature to check.
type Verification struct {
	Key *[ed25519.PublicKeySize]byte
	// The message is Head and then Body, so that a payload need not be copied.
	Head, Body []byte
	Signature  []byte
	// Genuine is the verdict.
	Genuine bool
}

// Together is how many verifications cost about as much to check as one.
func Together() int {
	if hasVectors {
		return lanes
	}
	return 1
}

// fewestForTables is how many checks by crypto/ed25519 cost as much as a pass with tables and no vectors.
const fewestForTables = 3

var (
	busy       busyKeys
	workspaces = sync.Pool{New: func() any { return &workspace{vectors: new(vectors)} }}
)

// Check gives each verification its verdict.
func Check(verifications []*Verification) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for some := range slices.Chunk(verifications, mostPasses*lanes) {
		w.check(some)
	}
}

func (w *workspace) check(unsorted []*Verification) {
	var room [mostPasses * lanes]*Verification
	var tables [len(room)]*table
	// Those without tables come first.
	verifications, plain, tabled, known := room[:len(unsorted)], 0, len(unsorted), busy.current()
	for _, c := range unsorted {
		if t := known[*c.Key]; t != nil {
			tabled--
			verifications[tabled], tables[tabled] = c, t
		} else {
			verifications[plain] = c
			plain++
		}
	}
	singly := 0
	if !hasVectors {
		if singly = plain; (len(verifications)-plain)%lanes < fewestForTables {
			singly += (len(verifications) - plain) % lanes
		}
	} else if plain%lanes == 1 {
		singly = 1
	}
	for _, c := range verifications[:singly] {
		w.text = append(append(w.text[:0], c.Head...), c.Body...)
		c.Genuine = ed25519.Verify(c.Key[:], w.text, c.Signature)
	}
	for pass, at := 0, singly; at < len(verifications); pass, at = pass+1, at+lanes {
		if end := min(at+lanes, len(verifications)); at < plain {
			w.sumByDoubling(pass, verifications[at:end])
		} else {
			w.sumFromTables(pass, verifications[at:end], tables[at:end])
		}
	}
	w.compareSums(verifications[singly:])
	busy.count(verifications[:plain])
}
