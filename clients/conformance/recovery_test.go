//go:build extras

package conformance

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/cli"
)

// single is enough to recover, and quick at it.
var single = cluster.Options{Validators: 1}

// saveLog returns what forces a recovery to the log as it is now.
func (f *fixture) saveLog() (recover func()) {
	restart := func() {
		must(f.T, f.cluster.Restart(0))
		must(f.T, f.cluster.WaitReady(f.Context()))
	}
	must(f.T, f.cluster.Stop(f.Context(), 0))
	saved, err := f.cluster.CopyDisk(0)
	must(f.T, err)
	restart()
	return func() {
		must(f.T, f.cluster.RestoreDisk(saved, false))
		if out, err := exec.Command(clustertest.Binary(f.T), f.cluster.KeepingRights("recover", "--config", f.cluster.ConfigPath(0), "--yes")...).CombinedOutput(); err != nil {
			f.Fatalf("%v: %s", err, out)
		}
		restart()
	}
}

func resendAfterRecovery(f *fixture) { resendThrough(f, request{}) }

func TestAWriteSentAgainAfterARecoveryOverGRPC(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newGoDriver, cluster.Options{Validators: 1, GRPC: true}, client.GenerateKey())
	resendThrough(f, request{GRPC: f.cluster.GRPCAddrs()})
}

func resendThrough(f *fixture, way request) {
	kept := f.open(request{}).write(transfers(2)...)
	forceRecovery := f.saveLog()
	s := f.open(way)
	lost := s.write(transfers(2)...)
	forceRecovery()
	others := f.newcomer().write(transfers(3)...)

	// Nothing has told this client of the recovery, so it has to ask.
	rise := s.want(epochRose, request{Op: opWrite, Entries: lost[:1]})
	f.wantLog(slices.Concat(kept, others)) // a request that was meant for the old epoch commits nothing
	if through := s.want(none, request{Op: opKeptThrough, Epoch: lost[1].Epoch}).Last; through != 2 || lost[1].Epoch != 1 {
		f.Fatalf("epoch %d is said to be kept through position %d", lost[1].Epoch, through)
	}
	s.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
	again := s.write(append(lost, transfers(1)...)...)
	if again[1].Epoch != rise.Epoch {
		f.Fatalf("the lost write is said to be of epoch %d, not %d", again[1].Epoch, rise.Epoch)
	}
	f.wantLog(append(append(kept, others...), again...))
}

func readerAfterRecovery(f *fixture) {
	entries := f.open(request{}).write(transfers(5)...)
	forceRecovery := f.saveLog()
	f.open(request{}).write(transfers(13)...)
	forceRecovery()
	entries = append(entries, f.newcomer().write(transfers(20)...)...)

	for _, op := range []op{opRead, opTail} {
		for _, epoch := range []uint64{0, 1} {
			s := f.open(request{Epoch: epoch})
			s.want(epochRose, request{Op: op, From: 7, Limit: 1})
			rise := s.want(epochRose, request{Op: op, From: 19, Limit: 1})
			kept := s.want(none, request{Op: opKeptThrough, Epoch: 1}).Last
			s.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
			if r := s.want(none, request{Op: op, From: kept + 1, Limit: 1}).Records[0]; r.Position != 6 {
				f.Fatalf("%s went back to position %d", op, r.Position)
			}
			f.open(request{Epoch: rise.Epoch}).want(none, request{Op: op, From: 19, Limit: 1})
		}
		// A reader that starts in what was kept has missed nothing.
		s := f.open(request{})
		first := s.want(none, request{Op: op, From: 6, Limit: 3})
		s.want(none, request{Op: op, From: 9, Limit: 3})
		s.want(epochRose, request{Op: op, From: 9, Limit: 3}) // another reader's stored position, which the first has passed
		s.want(none, request{Op: op, From: 13, Epoch: first.Epoch, Limit: 3})
		s.want(epochRose, request{Op: op, From: 16, Limit: 1}) // where only a reader that named its epoch has ended
		search := s.want(none, request{Op: opRead, From: 6, Limit: 9, Gateway: gatewayName})
		s.want(epochRose, request{Op: op, From: search.Next, Limit: 1})
		s.want(none, request{Op: opRead, From: search.Next, Limit: 1, Gateway: gatewayName})
		s.want(epochRose, request{Op: op, From: 19, Limit: 1})
	}
	f.wantLog(entries)
}

func writerWithNoEpoch(f *fixture) {
	forceRecovery := f.saveLog()
	lost := f.open(request{}).write(transfers(1)...)
	forceRecovery()

	// A log that release 0.1.0 restored lists no recovery.
	unlisted := f.tap(0, edits{response: func(response *http.Response) error {
		if response.Request.URL.Path != api.PathInfo {
			return nil
		}
		var info api.Info
		defer response.Body.Close()
		err := json.NewDecoder(response.Body).Decode(&info)
		info.Recoveries = nil
		text, _ := json.Marshal(info)
		response.Body = io.NopCloser(bytes.NewReader(text))
		response.Header.Del("Content-Length")
		return err
	}})
	f.open(unlisted.only()).want(epochRose, request{Op: opWrite, Entries: transfers(1)})

	restarted := f.open(request{})
	var rise response
	for _, op := range []op{opWrite, opTryWrite, opWriteOrdered} {
		rise = restarted.want(epochRose, request{Op: op, Entries: transfers(1)})
		f.wantResult(rise.Entries[0], api.Refused, client.Paused)
	}
	restarted.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
	f.wantLog(restarted.write(lost...))
}

func suppliedID(f *fixture) {
	committed := f.open(request{}).write(transfers(1)...)[0]
	must(f.T, f.cluster.Kill(0))
	unsent := entry{ID: api.ID{1}, NeverSent: true}
	got := f.open(request{}).want(uncommitted, request{Op: opTryWrite, Entries: append(transfers(1), unsent, committed)}).Entries
	for i, want := range []api.Outcome{api.Refused, api.Refused, api.Unknown} {
		f.wantResult(got[i], want, "unreachable")
	}
}

func abandonedRestore(f *fixture) {
	f.open(request{}).write(transfers(2)...)
	restoreOld := f.backUp()
	f.open(request{}).write(transfers(4)...)
	restoreNew := f.backUp()
	restoreOld()
	f.newcomer().write(transfers(2)...)
	abandoned := f.epoch()

	for range 2 { // the second must not forget what the first knew
		restoreNew()
		for _, op := range []op{opRead, opTail} {
			f.open(request{}).want(epochRose, request{Op: op, From: 4, Limit: 1})
			f.open(request{}).want(none, request{Op: op, From: 3, Limit: 1})
		}
		for epoch, want := range map[uint64]uint64{1: 6, abandoned: 0} {
			if kept := f.open(request{}).want(none, request{Op: opKeptThrough, Epoch: epoch}).Last; kept != want {
				f.Errorf("epoch %d is said to be kept through position %d, want %d", epoch, kept, want)
			}
		}
		for from, want := range map[string]int{"3": 0, "4": cli.ExitRecovered} {
			read := exec.Command(clustertest.Binary(f.T), "read", "--profile", f.cluster.ProfilePath(), "--from", from)
			if out, _ := read.CombinedOutput(); read.ProcessState.ExitCode() != want {
				f.Errorf("weir read --from %s: %v, want %d: %s", from, read.ProcessState, want, out)
			}
		}
	}
}
