// Package wire holds the messages that validators exchange and store.
package wire

import (
	"slices"

	"github.com/weirlog/weir/internal/storage/record"
)

//go:generate sh -c "protoc -I . -I $(go list -m -f {{.Dir}} go.etcd.io/raft/v3)/raftpb --go_out=. --go_opt=paths=source_relative peer.proto stored.proto"

// MarkOf converts a mark for sending or storing.
func MarkOf(m record.Mark) *Mark { return &Mark{Index: m.Index, Term: m.Term, Position: m.Position} }

// Value is the inverse of MarkOf. A nil Mark is the start of the log.
func (m *Mark) Value() record.Mark {
	return record.Mark{Index: m.GetIndex(), Term: m.GetTerm(), Position: m.GetPosition()}
}

// AmountOf converts an amount for sending.
func AmountOf(a record.Amount) *Amount { return &Amount{Writes: a.Writes, Bytes: a.Bytes} }

// Value is the inverse of AmountOf. A nil Amount is none.
func (a *Amount) Value() record.Amount {
	return record.Amount{Writes: a.GetWrites(), Bytes: a.GetBytes()}
}

// Member returns the member of that name, or nil.
func (r *Roster) Member(name string) *Member {
	members := r.GetMembers()
	if i := slices.IndexFunc(members, func(m *Member) bool { return m.Name == name }); i >= 0 {
		return members[i]
	}
	return nil
}

// Voters counts the members that vote.
func (r *Roster) Voters() int {
	voters := 0
	for _, m := range r.GetMembers() {
		if m.Voter != 0 {
			voters++
		}
	}
	return voters
}

// Majority is how many voters make one.
func (r *Roster) Majority() int { return r.Voters()/2 + 1 }

// Validators counts the members that vote, or are meant to.
func (r *Roster) Validators() (count int) {
	for _, m := range r.GetMembers() {
		if !m.Replica {
			count++
		}
	}
	return count
}

// Has reports whether id is the member's voter or learner.
func (m *Member) Has(id uint64) bool {
	return id != 0 && (m.GetVoter() == id || m.GetLearner() == id)
}
