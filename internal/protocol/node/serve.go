package node

import (
	"errors"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
)

const (
	// maxServing bounds the pieces being read for others.
	maxServing      = 16
	fetchEntryBytes = 1 << 20
)

func (n *Node) serveFetch(peer string, request *wire.Fetch) {
	if n.peers.Roster().Member(peer) != nil {
		n.Serve(request, func(answer *wire.Fetched) { n.send(peer, wire.Bulk, &wire.Message{Fetched: answer}) })
	}
}

// Serve gives one piece of committed data to a peer or a backup. It works in
// any phase, so that validators that all start damaged can mend one another.
func (n *Node) Serve(request *wire.Fetch, done func(*wire.Fetched)) {
	answer := &wire.Fetched{Request: request.Request}
	work, err := n.piece(request, answer)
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
	n.fetcher.serving++
	n.options.Host.Go(host.Readers, func() { err = work() }, func() {
		n.fetcher.serving--
		finish()
	})
}

// piece fills in an answer, or returns work that will do so off the loop.
func (n *Node) piece(request *wire.Fetch, answer *wire.Fetched) (work func() error, err error) {
	switch index := n.index; {
	case index == nil:
		return nil, errors.New("it has no log")
	case n.fetcher.serving >= maxServing:
		return nil, errors.New("it is busy")
	case request.Piece == wire.Fetch_CHECKPOINT:
		answer.Checkpoint = n.State.Snapshot().Checkpoint
		answer.Base, answer.Applied = wire.MarkOf(n.log.Base()), wire.MarkOf(n.applied)
		return nil, nil
	case request.Piece == wire.Fetch_GATEWAY_PAGE:
		page := n.State.Gateways.Page(request.At)
		if page == nil {
			return nil, errors.New("it has no such page of gateways")
		}
		return func() error { answer.Page = page.Encode(); return nil }, nil
	case request.Piece == wire.Fetch_ENTRIES:
		// Replay stops at damage, so the saved commit index may be well past applied.
		committed := n.applied.Index
		if n.raft == nil {
			committed = max(committed, min(n.writer.Durable().Commit, n.log.Last().Index))
		}
		if request.At > committed {
			return nil, errors.New("it does not know that entry to be committed")
		}
		return func() (err error) {
			answer.Entries, err = n.log.Entries(request.At, committed+1, fetchEntryBytes)
			return err
		}, nil
	case request.Piece == wire.Fetch_IDS:
		return func() (err error) {
			answer.Ids, err = index.Serve(request.Ids)
			return err
		}, nil
	}
	return nil, errors.New("it does not know that kind of request")
}
