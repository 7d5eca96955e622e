package transfer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	maxPromises = 16
	// promiseLasts is from the last request for one of its pages.
	promiseLasts = time.Minute
)

// promise is the pages of a checkpoint that was given out. Commands may change the state's own faster than
// a caller can fetch them. Pages are shared, so only those that have changed since take memory.
type promise struct {
	pages  []*state.Page
	usedAt time.Time
}

// Expire must be called at each tick.
func (s *Server) Expire(now time.Time) {
	s.now = now
	s.promises = slices.DeleteFunc(s.promises, func(p *promise) bool { return now.Sub(p.usedAt) > promiseLasts })
}

func (s *Server) promise(snapshot state.Snapshot) *wire.Checkpoint {
	s.promises = append(slices.Delete(s.promises, 0, max(len(s.promises)+1-maxPromises, 0)), &promise{snapshot.Pages, s.now})
	return snapshot.Checkpoint
}

// page returns the one that was promised, or else the state's, or nil.
func (s *Server) page(h Holdings, request *wire.Fetch) *state.Page {
	for _, p := range slices.Backward(s.promises) {
		if request.At < uint64(len(p.pages)) && p.pages[request.At].Version == request.PageVersion {
			p.usedAt = s.now
			return p.pages[request.At]
		}
	}
	return h.State.Gateways.Page(request.At)
}
