//go:build extras

package faults

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
)

// floodedLimit is the disk limit of a floodedDisk, in bulky writes a second.
const floodedLimit = 500

func floodedDisk(sync time.Duration) cluster.Disk {
	return cluster.Disk{Sync: sync, MiBPerSecond: floodedLimit * bulkyBytes / float64(mebibyte)}
}

// floodable is the cluster that a flood starts with. On a few cores, the load's thread is one
// of some thirty, and gets too little time to send the flood. Its writes then time out unsent.
func floodable() cluster.Options {
	o := cluster.Options{Disk: fastDisk}
	if runtime.GOMAXPROCS(0) < coresPerTest {
		o.Nice = 5
	}
	return o
}

// Syncs take a good part of a slow disk's time, so its capacity has to be measured.
func TestTenfoldFloodCausesNoElection(t *testing.T) {
	disk := floodedDisk(slowDisk.Sync)
	calm := start(t, cluster.Options{Disk: disk})
	calm.offer(bulkyOneShots, floodedLimit)
	calm.awaitAcks(floodedLimit)
	measured := calm.awaitAcks(size(2, 20) * floodedLimit)
	calm.traffic.stop()
	calm.must(calm.Close()) // even idle, nine more validators take much of a small machine
	flood(newRig(t, clustertest.Start(t, lab(floodable()))), disk, measured)
}

// With a short sync, the disk limit itself is within reach.
func TestTenfoldFloodKeepsTheDiskBusy(t *testing.T) {
	flood(start(t, floodable()), floodedDisk(2*time.Millisecond), floodedLimit)
}

// flood fills the caches on fast disks, goes on against slow ones, and ends against hung ones.
func flood(r *rig, disk cluster.Disk, usual float64) {
	t := r.t
	r.offer(bulkyOneShots, 10*floodedLimit)
	term := r.awaitWhole().term()
	r.awaitAcks(cacheFill)

	r.setDisks(disk, r.all()...)
	r.awaitAcks(3 * floodedLimit)
	before := r.leastLiveMemory()
	refused := r.traffic.tally().Refused
	writes := size(10, 120) * floodedLimit
	goodput := r.awaitAcks(writes)
	refusedBytes := (r.traffic.tally().Refused - refused) * bulkyBytes

	// The peak moves with the collector's timing. What survives a collection must not,
	// unless the host falls behind, and leaves requests waiting.
	const noise, bytesPerID = 4 * mebibyte, 100
	var most int64
	for i, after := range r.leastLiveMemory() {
		t.Logf("the live memory of %s went from %d KiB to %d KiB", r.Name(i), before[i]>>10, after>>10)
		most = max(most, after-before[i])
	}
	figure.RealAtMost(t, "bytes by which live memory grew", most, int64(noise+writes*bytesPerID))

	// A heap peaks just before it is collected unasked, and so far none need have got there with full caches.
	r.awaitAcks(cacheFill)
	peak := r.peakMemory(r.all()...)
	r.awaitAcks(writes + cacheFill/2) // what is kept shows only at the next peak
	grown := r.peakMemory(r.all()...) - peak
	t.Logf("peak memory grew by %d MiB in all, and %d MiB was refused for each %d writes", grown/mebibyte, refusedBytes/mebibyte, writes)
	if grown >= refusedBytes/2 {
		t.Error("peak memory grows with what is refused")
	}
	t.Logf("the answers were %v", r.traffic.tally().Reasons)
	figure.RealAtMost(t, "writes neither committed nor refused", r.traffic.tally().Unknown, 0)
	r.wantNoElectionSince(term)
	figure.RealAtLeast(t, "goodput over capacity", goodput/usual, 0.8)

	leader := r.leader()
	r.setDisks(hungDisk, r.all()...)
	r.wantPromptRefusals(leader)
	r.wantPromptRefusals(r.except(leader)[0])
	r.setDisks(disk, r.all()...)
	r.audit()
}

// leastLiveMemory gives the least that each validator holds after a collection,
// over enough writes for its caches to go through their cycle.
func (r *rig) leastLiveMemory() []int64 {
	const samples, cycle = 10, 10 * mebibyte / bulkyBytes
	least := slices.Repeat([]int64{math.MaxInt64}, r.Size())
	for range samples {
		r.awaitAcks(cycle / samples)
		r.atOnce(r.all(), func(i int) error {
			live, err := r.liveMemory(i)
			least[i] = min(least[i], live)
			return err
		})
	}
	return least
}

func (r *rig) liveMemory(node int) (live int64, err error) {
	body, _, err := r.Endpoint(node).Open(r.ctx, "/debug/pprof/heap?gc=1&debug=1", nil)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	profile, err := io.ReadAll(body)
	if err != nil {
		return 0, err
	}
	_, figure, _ := bytes.Cut(profile, []byte("# HeapAlloc = "))
	_, err = fmt.Sscan(string(figure), &live)
	return live, err
}

// wantPromptRefusals needs every disk hung, so that nothing that waits for a commit
// can answer. It times each refusal against a write with a stub of a signature, which is
// turned away as soon as it is parsed. On a machine of any speed the two are level,
// and a refusal that waited in any queue of its own would nearly always lose.
func (r *rig) wantPromptRefusals(node int) {
	r.t.Helper()
	timed := func(w *write) (api.Result, time.Duration) {
		began := time.Now()
		return r.send(r.ctx, node, w)[0], time.Since(began)
	}
	const races = 200
	var won int
	// One refusal does not show that: until the whole window is full, credit still moves between validators.
	// It follows demand, which fades in 20 ms, so the probes come back to back.
	r.await(r.Name(node)+" to run out of credit", func(view) bool {
		for began := time.Now(); time.Since(began) < time.Second; {
			if slices.ContainsFunc(r.send(r.ctx, node, r.pen.writes(200)...), func(a api.Result) bool { return a.Outcome != api.Refused }) {
				return false
			}
		}
		won = 0
		for range races {
			stub := r.pen.write()
			stub.Signature, stub.attempt.Purpose = stub.Signature[:1], check.Forged
			control, controlTook := timed(stub)
			answer, took := timed(r.pen.write())
			if answer.Outcome == api.Unknown && !figure.QuietHost {
				return false // a slow host can take more than that second to move the last credit
			}
			if control.Reason != api.BadSignature || answer.Outcome != api.Refused || answer.RetryAfterMS <= 0 {
				r.t.Fatalf("with no credit, %s answered a write with %+v, and a stub with %+v", r.Name(node), answer, control)
			}
			if took < controlTook {
				won++
			}
		}
		return true
	})
	figure.RealAtLeast(r.t, "races of 200 that a refusal wins against a stub", won, races/4)
}
