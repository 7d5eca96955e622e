package node

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Found creates the log, with the Raft IDs that the founding validators are
// running under. Only the first of them by name does it, and only while it can
// see that all are empty; the others then fetch its checkpoint like any joiner.
func (n *Node) Found(request api.Found, done func(api.CommandResult, error)) {
	founding, err := n.founding(request)
	if err != nil || founding == nil {
		done(api.CommandResult{Message: "the log has already been founded"}, err)
		return
	}
	snapshot, err := state.Found(*founding)
	if err != nil {
		done(api.CommandResult{}, err)
		return
	}
	n.replaceState(snapshot, func(err error) {
		if err != nil {
			done(api.CommandResult{}, api.Errorf(api.Rejected, "saving the new log: %v", err))
			return
		}
		machine{n}.SetStart(n.peers.Self.Start.At(&wire.Mark{})) // no disk is older than a log made just now
		n.options.Log.Info("founded the log", "log_id", founding.LogID)
		done(api.CommandResult{Message: "founded log " + founding.LogID.String()}, nil)
	})
}

// founding returns nil if there is a log already.
func (n *Node) founding(request api.Found) (*state.Founding, error) {
	names := slices.Sorted(maps.Keys(n.options.Seeds))
	switch {
	case n.State.Cluster() != nil || n.peers.Roster() != nil:
		return nil, nil
	case names[0] != n.options.Name:
		return nil, api.Errorf(api.Rejected, "only %s can found the log", names[0])
	case n.remains:
		return nil, notEmpty(n.options.Name)
	case request.Lab != n.options.Lab:
		return nil, api.Errorf(api.Rejected, "a log is founded as a lab if, and only if, its validators are configured as one")
	case n.changingFolder() || n.peers.Self.RaftID == 0:
		return nil, hint.Errorf(api.CatchingUp, hint.Election, "this validator is still starting")
	}
	if err := config.CheckRegions(n.options.Seeds, n.options.Regions); err != nil {
		return nil, api.Errorf(api.Rejected, "%v", err)
	}
	f := &state.Founding{Found: request, TokenSHA256: n.options.FoundingTokenSHA256, Level: n.options.Reads}
	for _, name := range names {
		id := n.peers.Self.RaftID
		if name != n.options.Name {
			p := n.peers.Named(name)
			if !n.peers.Reachable(n.options.Now(), p) {
				return nil, hint.Errorf(api.CatchingUp, hint.Election, "waiting for %s to start", name)
			}
			if p.Pulse.LastIndex > 0 || len(p.Pulse.LogId) > 0 || !p.In(api.PhaseEmpty) {
				return nil, notEmpty(name)
			}
			id, f.Level = p.Pulse.RaftId, min(f.Level, p.Pulse.Reads())
		}
		f.Members = append(f.Members, &wire.Member{Name: name, Address: n.options.Seeds[name], Region: n.options.Regions[name], Voter: id})
	}
	for _, bytes := range [][]byte{f.LogID[:], f.IndexKey[:]} {
		for word := range slices.Chunk(bytes, 8) {
			binary.LittleEndian.PutUint64(word, n.options.Random.Uint64())
		}
	}
	return f, nil
}

func notEmpty(name string) error {
	return api.Errorf(api.Rejected, "the data folder of %s is not empty: it holds a log, or what is left of one", name)
}
