package transfer

import (
	"errors"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// maxServing bounds the pieces being read for others.
	maxServing = 16
	entryBytes = 1 << 20
)

// Holdings is what a validator has to give at one moment.
type Holdings struct {
	State *state.State
	Log   *logstore.Log
	// Index is nil while the validator has no log.
	Index *ids.Index
	// Base is as Planner.Base gives it.
	Base    record.Mark
	Applied record.Mark
	// Through is the last entry that the caller may have.
	Through uint64
}

// Server gives pieces of committed data to peers and backups.
type Server struct {
	Go func(worker host.Worker, work, done func())

	serving  int
	promises []*promise
	now      time.Time
}

// Serve calls done once, at once or when the piece has been read.
func (s *Server) Serve(h Holdings, request *wire.Fetch, done func(*wire.Fetched)) {
	answer := &wire.Fetched{Request: request.Request}
	work, err := s.piece(h, request, answer)
	finish := func() {
		if err != nil {
			answer = &wire.Fetched{Request: request.Request, Error: err.Error()}
		}
		done(answer)
	}
	if work == nil {
		finish()
		return
	}
	s.serving++
	s.Go(host.Readers, func() { err = work() }, func() {
		s.serving--
		finish()
	})
}

// piece fills in an answer, or returns work that will do so off the loop.
func (s *Server) piece(h Holdings, request *wire.Fetch, answer *wire.Fetched) (work func() error, err error) {
	switch {
	case h.Index == nil:
		return nil, errors.New("it has no log")
	case s.serving >= maxServing:
		return nil, errors.New("it is busy")
	case request.Piece == wire.Fetch_CHECKPOINT:
		answer.Checkpoint = s.promise(h.State.Snapshot())
		answer.Base, answer.Applied = wire.MarkOf(h.Base), wire.MarkOf(h.Applied)
		return nil, nil
	case request.Piece == wire.Fetch_GATEWAY_PAGE:
		page := s.page(h, request)
		if page == nil {
			return nil, errors.New("it has no such page of gateways")
		}
		if request.PartFrom == 0 {
			return nil, errors.New("the request names no part of the page")
		}
		return func() error { answer.Page = page.EncodePart(request.PartFrom); return nil }, nil
	case request.Piece == wire.Fetch_ENTRIES:
		if request.At > h.Through {
			return nil, errors.New("it does not know that entry to be committed")
		}
		return func() (err error) {
			answer.Entries, err = h.Log.Entries(request.At, h.Through+1, entryBytes)
			return err
		}, nil
	case request.Piece == wire.Fetch_IDS:
		return func() (err error) {
			answer.Ids, err = h.Index.Serve(request.Ids)
			return err
		}, nil
	}
	return nil, errors.New("it does not know that kind of request")
}
