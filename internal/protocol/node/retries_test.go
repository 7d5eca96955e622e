package node

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
)

func TestALateRetryReadsLittleWhateverLiesAroundIt(t *testing.T) {
	const entries, perEntry, span = 128, 3, 128
	r := newRigWith(t, Options{IndexSpan: span})
	r.addGateway()
	idOf := func(entry, nth int) api.ID { return api.ID{1, byte(entry), byte(nth)} }
	small, large := []byte("ninety bytes or so"), make([]byte, 100_000)
	for entry := range entries {
		writes := []api.Write{r.signed(idOf(entry, 0), large), r.signed(idOf(entry, 1), small), r.signed(idOf(entry, 2), large)}
		r.await("the cluster is idle", func() bool { return r.Status().Flow.Backlog == 0 })
		r.Ingress.Submit(writes, make([]api.Result, perEntry), func() {})
		r.await("they are applied", func() bool { return r.applied.Position == uint64((entry+1)*perEntry) })
	}
	r.await("the index is on disk", func() bool { return r.index.Urgency() == ids.Idle })
	r.upkeepStuck = true // so that the scrub's reads are not counted

	for entry := 0; entry < span/perEntry; entry += 7 {
		position, before := uint64(entry*perEntry+2), r.bytesRead
		if retry := r.write(idOf(entry, 1), small); !retry.Duplicate || retry.Position != position {
			t.Fatalf("the retry of position %d got %+v", position, retry)
		}
		if read, limit := r.bytesRead-before, 3*4096; read > limit {
			t.Errorf("the retry of position %d read %d bytes, over the limit of %d", position, read, limit)
		}

		results, answered := make([]api.Result, 1), false
		r.Ingress.Submit([]api.Write{r.signed(idOf(entry, 1), []byte("another"))}, results, func() { answered = true })
		r.await("the conflict is answered", func() bool { return answered })
		if results[0].Reason != api.Conflict || results[0].Position != position {
			t.Fatalf("another payload for position %d got %+v", position, results[0])
		}
	}
}

// A retry needs no sync, so the check in each sync cannot stop it.
func TestNoRetryIsAcknowledgedOnceAFileIsGone(t *testing.T) {
	var lost error
	r := newRigWith(t, Options{IndexSpan: 32, Lost: func() error { return lost }})
	r.addGateway()
	r.write(api.ID{1}, []byte("paid"))
	lost = disk.ErrVanished
	results := make([]api.Result, 1)
	r.Ingress.Submit([]api.Write{r.signed(api.ID{1}, []byte("paid"))}, results, func() {})
	for range 100 {
		r.turn()
	}
	if r.CloseIngress(); results[0].Outcome != api.Unknown || !errors.Is(r.Err(), disk.ErrVanished) {
		t.Errorf("the retry got %+v, and the validator's error is %v", results[0], r.Err())
	}
}
