//go:build extras

package conformance

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

var readOps = []op{opRead, opTail}

// cursorAt returns what a reader stores once it has read through a position.
func (s session) cursorAt(op op, position int) api.Cursor {
	s.f.Helper()
	got := s.want(none, request{Op: op, Limit: position})
	if last := got.Records[len(got.Records)-1]; got.Cursor != last.Cursor || got.Cursor.Position != uint64(position) {
		s.f.Fatalf("%s through position %d ends with the cursor %s, and its last record has %s", op, position, got.Cursor, last.Cursor)
	}
	return got.Cursor
}

// wantRewind checks that a reader is sent back to a position, and can go on from there.
func (s session) wantRewind(r request, kept uint64) {
	s.f.Helper()
	r.Limit = 1
	told := s.want(epochChanged, r)
	if told.Cursor.IsZero() || told.Last != kept || told.Epoch != s.f.epoch() {
		s.f.Fatalf("%s was told %+v, want to go back to position %d", r.Op, told, kept)
	}
	s.wantNext(request{Op: r.Op, Cursor: told.Cursor}, kept+1)
}

func (s session) wantNext(r request, position uint64) {
	s.f.Helper()
	r.Limit = 1
	if got := s.want(none, r); got.Records[0].Position != position || got.Epoch != s.f.epoch() {
		s.f.Fatalf("%s went on at position %d of epoch %d, want %d", r.Op, got.Records[0].Position, got.Epoch, position)
	}
}

func cursors(f *fixture) {
	s := f.open(request{})
	s.write(transfers(5)...)
	for _, record := range s.want(none, request{Op: opRead, Limit: 4}).Records {
		for _, op := range readOps {
			f.open(request{}).wantNext(request{Op: op, Cursor: record.Cursor}, record.Position+1)
		}
	}
	for _, op := range readOps {
		foreign := s.cursorAt(op, 2)
		foreign.Log = client.NewID()
		s.want(wrongLog, request{Op: op, Cursor: foreign, Limit: 1})
	}
}

func cursorsOfFilters(f *fixture) {
	s := f.open(request{})
	s.write(transfers(3)...)
	for _, op := range []op{opRead, opFollow} {
		cursor := s.want(none, request{Op: op, Gateway: f.key.Gateway, Limit: 1}).Records[0].Cursor
		s.want(failure(api.Malformed), request{Op: op, Cursor: cursor, Limit: 1})
		for _, r := range []request{{Cursor: cursor}, {Cursor: cursor, CreatedSince: longAgo, Undated: api.UndatedInclude}, {Cursor: s.cursorAt(opRead, 1)}} {
			r.Op, r.Gateway, r.Limit = op, f.key.Gateway, 1
			if got := s.want(none, r).Records[0].Position; got != 2 {
				f.Errorf("%+v went on at position %d", r, got)
			}
		}
	}
}

func readerAfterRecovery(f *fixture) {
	s := f.open(request{})
	entries := s.write(transfers(5)...)
	restore := f.backUp()
	s.write(transfers(13)...)
	kept, lost := s.cursorAt(opRead, 5), []api.Cursor{s.cursorAt(opRead, 6), s.cursorAt(opTail, 18)}
	restore()
	entries = append(entries, f.newcomer().write(transfers(20)...)...)

	for _, op := range readOps {
		for _, s := range []session{s, f.open(request{}), f.newcomer()} {
			s.wantNext(request{Op: op, Cursor: kept}, 6)
			s.wantNext(request{Op: op, From: 6, Epoch: api.FirstEpoch}, 6)
			s.wantNext(request{Op: op, From: 19, Epoch: f.epoch()}, 19)
			for _, cursor := range lost {
				s.wantRewind(request{Op: op, Cursor: cursor}, 5)
				s.wantRewind(request{Op: op, From: cursor.Position + 1}, 5)
				s.wantRewind(request{Op: op, From: cursor.Position + 1, Epoch: cursor.Epoch}, 5)
			}
		}
	}
	s.wantRewind(request{Op: opRead, Cursor: lost[0], Gateway: gatewayName}, 5)
	s.want(epochChanged, request{Op: opRead, MinPosition: 18})
	f.wantLog(entries)
}

func noOtherCallSpeaksForAReader(f *fixture) {
	f.open(request{}).write(transfers(5)...)
	restore := f.backUp()
	f.open(request{}).write(transfers(15)...)
	restore()
	f.newcomer().write(transfers(25)...)

	for _, op := range readOps {
		s, stored := f.open(request{}), request{Op: op, From: 21}
		s.want(none, request{Op: op, Limit: 20}) // another reader stops at that very position
		s.wantRewind(stored, 5)
		told := s.want(epochChanged, request{Op: opWrite, Entries: transfers(1)})
		s.want(none, request{Op: opAcceptEpoch, Epoch: told.Epoch})
		s.wantRewind(stored, 5)
	}
}

func abandonedRestore(f *fixture) {
	s := f.open(request{})
	s.write(transfers(2)...)
	restoreOld := f.backUp()
	s.write(transfers(4)...)
	restoreNew, original := f.backUp(), s.cursorAt(opRead, 3)
	restoreOld()
	f.newcomer().write(transfers(2)...)
	abandoned := s.cursorAt(opRead, 3)

	for range 2 {
		restoreNew()
		for _, op := range readOps {
			s.wantRewind(request{Op: op, Cursor: abandoned}, 0)
			s.wantNext(request{Op: op, Cursor: original}, 4)
			s.want(failure(api.Malformed), request{Op: op, From: 4, Limit: 1}) // which either reader may have stored
			s.wantNext(request{Op: op, From: 1}, 1)
		}
		s.want(failure(api.Malformed), request{Op: opRead, MinPosition: 3})
		for epoch, want := range map[uint64]uint64{original.Epoch: 6, abandoned.Epoch: 0} {
			if kept := s.want(none, request{Op: opKeptThrough, Epoch: epoch}).Last; kept != want {
				f.Errorf("epoch %d is said to be kept through position %d, want %d", epoch, kept, want)
			}
		}
	}
}
