package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
)

// It has no peer to ask, so its own disk must prove each sync before the answer.
func TestASoleVoterKnowsThatItsLastWriteIsDamaged(t *testing.T) {
	r := newRig(t)
	before := r.log.Last().Index
	r.raft.Propose(nil)
	r.await("the entry commits", func() bool { return r.raft.Commit() > before })
	last, err := r.log.Locate(before + 1)
	r.must(err)
	r.Restart()
	r.ForgetUnsyncedNames()
	file, err := r.Disk.Open(last.File)
	r.must(err)
	r.must(file.Truncate(last.Offset))

	if _, found, err := logstore.OpenReadOnly(r.Disk, logstore.Options{}); err != nil || found.Suspect == "" {
		t.Fatalf("the log opens with %+v, %v", found, err)
	}
}

// stopFor kills the process, and starts another after some time.
func (r *rig) stopFor(wait time.Duration) {
	r.Restart()
	r.now, r.jobs = r.now.Add(wait), nil
	r.start(Options{IndexSpan: 32, Random: rand.New(rand.NewPCG(uint64(r.now.UnixNano()), 2))})
	r.await("it runs", r.running)
}

func TestASoleVoterRestartsUnaidedOnlyWithinItsLease(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.stopFor(marker.Lease - time.Second)
		r.await("it takes writes", r.Ingress.Ready)
	}
	for _, wait := range []time.Duration{marker.Lease, time.Second} { // a start does not renew what has lapsed
		if r.stopFor(wait); r.proved() {
			t.Fatalf("it is proved after a stop of %v", wait)
		}
	}
}

// The former host stops just before the copy starts, and starts again as soon as that one takes writes.
func TestASoleVotersFormerHostProvesNothingOnceACopyHasGoneOn(t *testing.T) {
	former := newRig(t)
	former.Restart()
	second := &rig{Disk: former.Clone(), t: t, now: former.now, free: former.free, onFree: former.onFree}
	second.stopFor(0)
	second.await("it goes on", func() bool { return second.Vouch(&wire.Vouch{Rights: &wire.Rights{}}).Done })

	if former.stopFor(second.now.Sub(former.now)); former.proved() {
		t.Fatal("both hosts take writes")
	}
}
