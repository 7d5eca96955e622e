package wire

import (
	"cmp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// CompareEnds orders two logs by their last entries, as an election does.
func CompareEnds(a, b record.Mark) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// Admitted reports whether the start may follow a leader.
func (s *Start) Admitted() bool { return s.GetEntry() != nil }

// ProvedBy reports whether a log that ends at last holds all that the start may have forgotten.
func (s *Start) ProvedBy(last record.Mark) bool {
	return s.Admitted() && CompareEnds(last, s.Entry.Value()) >= 0
}

// Voids reports whether an entry for s shows that the folder of an admitted start has since run on another host.
func (s *Start) Voids(other *Start) bool {
	return s != nil && other.Admitted() && s.RaftId == other.RaftId && s.Id != other.Id && CompareEnds(s.Entry.Value(), other.Entry.Value()) > 0
}

// At returns the same start, admitted by another entry, or by none.
func (s *Start) At(entry *Mark) *Start { return &Start{RaftId: s.RaftId, Id: s.Id, Entry: entry} }

// TakesPart reports whether the sender can acknowledge entries, and vote in an ordinary election.
func (p *Pulse) TakesPart() bool { return !p.Unproved && p.Phase != string(api.PhaseRecovering) }

// LatestEpoch is the sender's, as users see it. It is only the base epoch until the sender has read its log.
func (p *Pulse) LatestEpoch() uint64 {
	if len(p.Epochs) == 0 {
		return p.Epoch
	}
	return p.Epochs[len(p.Epochs)-1]
}

// Last is the end of the sender's log.
func (p *Pulse) Last() record.Mark {
	return record.Mark{Index: p.GetLastIndex(), Term: p.GetLastTerm()}
}
