//go:build extras

package conformance

import (
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

// In these cases several tasks share a client, and one accepts an epoch of which another has not heard.

// epoch is the log's present one.
func (f *fixture) epoch() uint64 {
	f.Helper()
	return f.open(request{}).want(none, request{Op: opRead}).Epoch
}

// newcomer is a client with no past, and so writes in any epoch.
func (f *fixture) newcomer() session { return f.open(request{Epoch: f.epoch()}) }

// shutter lets no answer through a tap while it is set.
type shutter struct{ atomic.Bool }

func (s *shutter) response(*http.Response) error {
	if s.Load() {
		return errors.New("shut")
	}
	return nil
}

func runningWriteKeepsItsEpoch(f *fixture) {
	forceRecovery := f.saveLog()
	var shut shutter
	tap := f.tap(0, edits{response: shut.response, results: func(n int, results []api.Result) error {
		if n == 0 { // the call has a commit, and must go on
			results[1] = api.Result{Outcome: api.Unknown, Reason: api.TimedOut}
			shut.Store(true)
		}
		return nil
	}})
	s := f.open(tap.only())
	s.want(none, request{Op: opWrite, Entries: transfers(2), Background: true})
	f.await("a write has committed", shut.Load)
	forceRecovery()
	s.want(none, request{Op: opAcceptEpoch, Epoch: f.epoch()})
	shut.Store(false)

	stopped := s.want(epochChanged, request{Op: opJoin})
	f.wantLog(nil)
	f.wantLog(s.write(stopped.Entries...))
}

func runningTailKeepsItsEpoch(f *fixture) {
	f.open(request{}).write(transfers(2)...)
	forceRecovery := f.saveLog()
	f.open(request{}).write(transfers(2)...)
	var shut shutter
	tap := f.tap(0, edits{response: shut.response})
	s := f.open(tap.only())
	s.want(none, request{Op: opTail, From: 5, Limit: 1, Background: true})
	f.await("the tail has begun", tap.tailing)
	shut.Store(true)
	forceRecovery()
	f.newcomer().write(transfers(5)...)
	s.want(none, request{Op: opAcceptEpoch, Epoch: f.epoch()})
	shut.Store(false)

	if got := s.want(epochChanged, request{Op: opJoin}).Records; len(got) > 0 {
		f.Fatalf("the tail went on with position %d of the new epoch", got[0].Position)
	}
}

func orderKeepsItsEpoch(f *fixture) {
	forceRecovery := f.saveLog()
	s := f.open(request{})
	charge := s.want(none, request{Op: opWriteOrdered, Entries: transfers(1)}).Entries
	forceRecovery()
	s.want(none, request{Op: opAcceptEpoch, Epoch: f.epoch()})

	refund := s.want(epochChanged, request{Op: opWriteOrdered, Entries: transfers(1)}).Entries
	f.wantLog(nil)
	f.wantOrder(s.want(none, request{Op: opWriteOrdered, Entries: append(charge, refund...)}).Entries)
}
