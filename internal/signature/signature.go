// Package signature checks Ed25519 signatures from tables of their keys' multiples, eight at a time.
//
// This is not batch verification, whose one combined equation accepts some signatures
// that crypto/ed25519 refuses. Each lane works out that package's own equation, and so
// gives its verdict on every input. With AVX-512 IFMA or AVX2 the lanes are those of the
// vector registers, and elsewhere they take turns.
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

// Together is how many verifications are best checked at once. Even without vectors, they share an inversion.
func Together() int { return int(max(widest, avx2)) }

// job is a well-formed verification, with its key's tables.
type job struct {
	*Verification
	keyTables
}

// workspace is the memory of one call.
type workspace struct {
	*numbers
	text []byte
	// unkept are the tables of the group's keys that had none.
	unkept *[groupSize]smallTable
	jobs   [groupSize]job
}

var (
	known      = sync.OnceValue(func() *knownKeys { return newKnownKeys(mostSmallTables) })
	busy       busyKeys
	workspaces = sync.Pool{New: func() any { return &workspace{numbers: new(numbers), unkept: new([groupSize]smallTable)} }}
)

// Check gives each verification its verdict.
func Check(verifications []*Verification) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for group := range slices.Chunk(verifications, groupSize) {
		w.check(group)
	}
}

func (w *workspace) check(group []*Verification) {
	jobs, light := w.sort(group)
	if len(jobs) == 0 {
		return
	}
	defer clear(jobs)
	unkept := w.findSmallTables(jobs[:light])
	atOnce := int(widest)
	small := min((light+atOnce-1)/atOnce*atOnce, len(jobs)) // busy keys take the spare lanes, which cost nothing
	for at := 0; at < small; at += lanes {
		w.pass(at, jobs[at:min(at+lanes, small)], smallComb)
	}
	for at := small; at < len(jobs); at += lanes {
		w.pass(at, jobs[at:min(at+lanes, len(jobs))], busyComb)
	}
	w.compareSums(jobs)
	for _, j := range jobs[:light] {
		if j.Genuine {
			j.small.use()
		}
	}
	known().offer(unkept)
	busy.count(jobs[:light])
}

// sort refuses the malformed signatures. Of the rest, it puts first the light ones, whose keys are not busy.
func (w *workspace) sort(group []*Verification) (jobs []job, light int) {
	jobs, large := w.jobs[:0], busy.current()
	for _, v := range group {
		if v.Genuine = false; !wellFormed(v.Signature) {
			continue
		}
		jobs = append(jobs, job{v, large[*v.Key]})
		if last := len(jobs) - 1; jobs[last].large == nil {
			jobs[light], jobs[last] = jobs[last], jobs[light]
			light++
		}
	}
	return jobs, light
}

// findSmallTables returns those that it had to make. Making one and using it costs about as much as a check without.
func (w *workspace) findSmallTables(jobs []job) (unkept []smallTable) {
	known().find(jobs)
	made := 0
	for i := range jobs {
		j := &jobs[i]
		for at := 0; j.small == nil; at++ {
			if at == made {
				w.unkept[at].key = *j.Key
				made++
			}
			if w.unkept[at].key == *j.Key {
				j.small = &w.unkept[at]
			}
		}
	}
	for some := range slices.Chunk(w.unkept[:made], lanes) {
		var keys [lanes]*[32]byte
		var into [lanes][]entry
		for lane := range some {
			keys[lane], into[lane] = &some[lane].key, some[lane].entries[:]
		}
		onCurve := w.builder.fill(smallComb, keys[:len(some)], into[:], w.room[:])
		for lane := range some {
			some[lane].onCurve = onCurve[lane]
			some[lane].used.Store(false)
		}
	}
	return w.unkept[:made]
}
