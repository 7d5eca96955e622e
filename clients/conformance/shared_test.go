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

	stopped := s.want(epochRose, request{Op: opJoin})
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

	if got := s.want(epochRose, request{Op: opJoin}).Records; len(got) > 0 {
		f.Fatalf("the tail went on with position %d of the new epoch", got[0].Position)
	}
}

func orderKeepsItsEpoch(f *fixture) {
	forceRecovery := f.saveLog()
	s := f.open(request{})
	charge := s.want(none, request{Op: opWriteOrdered, Entries: transfers(1)}).Entries
	forceRecovery()
	s.want(none, request{Op: opAcceptEpoch, Epoch: f.epoch()})

	refund := s.want(epochRose, request{Op: opWriteOrdered, Entries: transfers(1)}).Entries
	f.wantLog(nil)
	f.wantOrder(s.want(none, request{Op: opWriteOrdered, Entries: append(charge, refund...)}).Entries)
}

func namedEpochIsKept(f *fixture) {
	forceRecovery := f.saveLog()
	f.open(request{}).write(transfers(2)...)
	s := f.open(request{})
	page := s.want(none, request{Op: opRead})
	forceRecovery()
	f.newcomer().write(transfers(5)...)
	now := f.epoch()

	for _, accepted := range []uint64{page.Epoch, now} {
		s.want(none, request{Op: opAcceptEpoch, Epoch: accepted})
		for _, op := range []op{opRead, opTail} {
			s.want(epochRose, request{Op: op, From: page.Next, Epoch: page.Epoch, Limit: 1})
			if got := s.want(none, request{Op: op, From: 4, Epoch: now, Limit: 1}).Epoch; got != now {
				f.Fatalf("%s gave a record of epoch %d as one of %d", op, now, got)
			}
		}
	}
}

func othersLeaveTheGuardOn(f *fixture) {
	forceRecovery := f.saveLog()
	writer := f.open(request{})
	writer.write(transfers(2)...)
	forceRecovery()
	f.newcomer().write(transfers(5)...)

	for _, op := range []op{opRead, opTail} {
		for _, other := range []request{{Op: opRead}, {Op: opRead, Gateway: gatewayName}, {Op: opTail, Limit: 5}} {
			s := f.open(request{})
			s.want(none, other)
			s.want(epochRose, request{Op: op, From: 3, Limit: 1})
		}
	}
	rise := writer.want(epochRose, request{Op: opWrite, Entries: transfers(1)})
	writer.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
	writer.want(epochRose, request{Op: opRead, From: 3})
	writer.want(epochRose, request{Op: opTail, From: 3, Limit: 1})
	writer.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch}) // now for the reader
	writer.want(none, request{Op: opRead, From: 3})
}

func eachReaderIsTold(f *fixture) {
	f.open(request{}).write(transfers(2)...)
	forceRecovery := f.saveLog()
	f.open(request{}).write(transfers(4)...)
	sessions := map[op]session{opRead: f.open(request{}), opTail: f.open(request{})}
	for op, s := range sessions {
		for _, limit := range []int{4, 6, 6} { // three readers, of which two stop at one position
			s.want(none, request{Op: op, From: 1, Limit: limit})
		}
	}
	forceRecovery()
	f.newcomer().write(transfers(9)...)

	for op, s := range sessions {
		rise := s.want(epochRose, request{Op: op, From: 7, Limit: 1})
		s.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
		// The reader that was told goes back to what was kept, and passes the others.
		for from := uint64(3); from < 11; from += 2 {
			s.want(none, request{Op: op, From: from, Limit: 2})
		}
		for _, from := range []uint64{5, 7} {
			s.want(epochRose, request{Op: op, From: from, Limit: 1})
			s.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
			s.want(none, request{Op: op, From: from, Limit: 1})
		}
	}
}
