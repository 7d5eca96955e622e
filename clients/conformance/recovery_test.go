//go:build extras

package conformance

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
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
	rise := s.want(epochChanged, request{Op: opWrite, Entries: lost[:1]})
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

// editInfo is an edit of the answers that say who a validator is.
func editInfo(change func(*api.Info)) edits {
	return edits{response: func(response *http.Response) error {
		if response.Request.URL.Path != api.PathInfo {
			return nil
		}
		var info api.Info
		defer response.Body.Close()
		err := json.NewDecoder(response.Body).Decode(&info)
		change(&info)
		text, _ := json.Marshal(info)
		response.Body = io.NopCloser(bytes.NewReader(text))
		response.Header.Del("Content-Length")
		return err
	}}
}

func strayEpochs(f *fixture) {
	f.saveLog()()
	var written []entry
	for _, stray := range []func(*api.Info){
		func(info *api.Info) { info.Epoch, info.EpochUnconfirmed = info.Epoch+1, true }, // restored by mistake
		func(info *api.Info) { info.Epoch, info.Recoveries = api.FirstEpoch, nil },      // left behind
	} {
		var astray atomic.Bool
		through := f.tap(0, editInfo(func(info *api.Info) {
			if astray.Load() {
				stray(info)
			}
		})).only()
		through.Epoch = f.epoch()
		s := f.open(through)
		written = append(written, s.write(transfers(1)...)...)
		astray.Store(true)
		s.want(none, request{Op: opTail, Limit: 1}) // which asks the validator who it is
		written = append(written, s.write(transfers(1)...)...)
	}
	f.wantLog(written)
}

func writerAcceptsAnEpochThatHasEnded(f *fixture) {
	s := f.open(request{})
	f.saveLog()()
	second := s.want(epochChanged, request{Op: opWrite, Entries: transfers(1)}).Epoch
	f.saveLog()()
	s.want(none, request{Op: opKeptThrough, Epoch: api.FirstEpoch}) // by which the client hears of the third
	s.want(none, request{Op: opAcceptEpoch, Epoch: second})
	told := s.want(epochChanged, request{Op: opWrite, Entries: transfers(1)})
	if told.Known != second || told.Epoch != f.epoch() {
		f.Fatalf("after accepting epoch %d, the writer was told %+v", second, told)
	}
	s.want(none, request{Op: opAcceptEpoch, Epoch: told.Epoch})
	s.want(none, request{Op: opAcceptEpoch, Epoch: second}) // by a task that is late
	f.wantLog(s.write(told.Entries...))
}

func writerWithNoEpoch(f *fixture) {
	forceRecovery := f.saveLog()
	lost := f.open(request{}).write(transfers(1)...)
	forceRecovery()

	// A log that release 0.1.0 restored lists no recovery.
	unlisted := f.tap(0, editInfo(func(info *api.Info) { info.Recoveries = nil }))
	f.open(unlisted.only()).want(epochChanged, request{Op: opWrite, Entries: transfers(1)})

	restarted := f.open(request{})
	var rise response
	for _, op := range []op{opWrite, opTryWrite, opWriteOrdered} {
		rise = restarted.want(epochChanged, request{Op: op, Entries: transfers(1)})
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
