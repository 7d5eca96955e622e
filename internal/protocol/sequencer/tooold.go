package sequencer

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// Validators forget IDs at different moments, so the next leader might still know that a
// write is new which this one may have forgotten. To be final, too_old is therefore given only under
// a limit that the log holds for the gateway, and that every later leader will heed.

// tooOld is the writes and lookups that wait for the log to raise their gateways' limits.
type tooOld struct {
	waiting []maybeForgotten
	bars    []bar
	// raisedAt is the index of the last command that was proposed for them.
	raisedAt uint64
}

type maybeForgotten struct {
	*run
	limit api.ID
	since time.Time
}

func underLimit(key record.Key, gateways *state.Registry) bool {
	limit := gateways.IDLimit(key.Gateway)
	return limit != api.ID{} && ids.UnderLimit(key, string(limit[:]))
}

// holdIfForgotten takes a write that was not found, and may be one that was forgotten. It keeps
// its ID in the pending set, so that no other attempt commits meanwhile.
func (s *Sequencer) holdIfForgotten(w *run, match ids.Match) {
	// This index may know that the ID is new, where that of an earlier leader did not.
	w.position = cmp.Or(match.Forgotten, s.State.Cluster().GetHorizon().GetPosition())
	s.tooOld.waiting = append(s.tooOld.waiting, maybeForgotten{w, match.Limit, s.now})
}

func (s *Sequencer) advanceTooOld(applied uint64) {
	t := &s.tooOld
	if len(t.waiting)+len(t.bars) == 0 {
		return
	}
	s.answerBars()
	t.waiting = slices.DeleteFunc(t.waiting, func(d maybeForgotten) bool {
		switch {
		case underLimit(d.key(), s.State.Gateways.View()):
			s.drop(d.run, wire.Receipt_TOO_OLD)
		case s.now.Sub(d.since) > longestJob:
			d.position = 0
			s.refuseLookup(d.run)
		default:
			return false
		}
		return true
	})
	if t.raisedAt > applied {
		return
	}
	const mostInOneCommand = 8 << 10
	command := &wire.Command{}
	for _, d := range t.waiting[:min(len(t.waiting), mostInOneCommand)] {
		command.IdLimits = append(command.IdLimits, &wire.IDLimit{Gateway: d.key().Gateway, Limit: d.limit[:]})
	}
	for _, b := range t.bars {
		if !underLimit(b.key, s.State.Gateways.View()) {
			command.IdLimits = append(command.IdLimits, &wire.IDLimit{Gateway: b.key.Gateway, Limit: b.key.ID[:]})
		}
	}
	if command.IdLimits == nil {
		return
	}
	data, err := proto.Marshal(command)
	if err == nil {
		var ok bool
		if t.raisedAt, ok = s.Propose(record.CommandData(data)); ok {
			return
		}
	}
	for _, d := range t.waiting {
		d.position = 0
		s.drop(d.run, wire.Receipt_NOT_PROPOSED)
	}
	t.waiting = nil
}
