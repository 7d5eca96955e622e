package peers

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

// Notes records the highest counter that each Raft ID has announced. A counter
// is announced only once it is on disk, so a validator that starts below a note
// from one of its earlier runs has lost something.
type Notes struct {
	notes []*wire.Note
	// Changed is set when there is something new to save.
	Changed bool
}

// Restore takes the notes of an earlier run.
func (n *Notes) Restore(saved []*wire.Note) { n.notes = saved }

// All returns a copy of the notes.
func (n *Notes) All() []*wire.Note { return n.copies(func(*wire.Note) bool { return true }) }

func (n *Notes) on(name string) []*wire.Note {
	return n.copies(func(note *wire.Note) bool { return note.Name == name })
}

func (n *Notes) copies(want func(*wire.Note) bool) (notes []*wire.Note) {
	for _, note := range n.notes {
		if want(note) {
			notes = append(notes, proto.CloneOf(note))
		}
	}
	return notes
}

func (n *Notes) find(id uint64) *wire.Note {
	for _, note := range n.notes {
		if note.RaftId == id {
			return note
		}
	}
	return nil
}

// meet returns the note on a pulse's sender, brought up to its present run.
func (n *Notes) meet(name string, pulse *wire.Pulse, roster *wire.Roster) *wire.Note {
	note := n.find(pulse.RaftId)
	if note == nil {
		// An ID that has left the roster is never let back in, so needs no note.
		n.notes = slices.DeleteFunc(n.notes, func(old *wire.Note) bool {
			return old.Name == name && !roster.Member(name).Has(old.RaftId)
		})
		note = &wire.Note{Name: name, RaftId: pulse.RaftId}
		n.notes = append(n.notes, note)
	}
	if note.Run != pulse.Run {
		note.Run, note.Earlier, n.Changed = pulse.Run, note.Highest, true
	}
	return note
}

func (n *Notes) raise(id, counter uint64) {
	if note := n.find(id); note != nil && counter > note.Highest {
		note.Highest, n.Changed = counter, true
	}
}

// beforeRun is the highest counter that a note holds from runs other than this one.
func beforeRun(note *wire.Note, run uint64) uint64 {
	if note.Run == run {
		return note.Earlier
	}
	return note.Highest
}
