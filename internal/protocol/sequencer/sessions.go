package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// account is one validator's unsettled work. It outlives the validator's sessions.
type account struct {
	name    string
	held    record.Amount
	session *session // nil while there is none
}

// session is the leader's end of a session.
type session struct {
	id      uint64
	account *account
	heard   time.Time
	next    uint64 // the number of the next write
	held    record.Amount
	aside   record.Amount // the part of held that has no credit
	usage   flow.Usage

	reported record.Amount // what the ingress last said that it holds
	drain    drain

	// ceiling was last granted in grant number ceilingSince. mayHold is the most
	// that the ingress may hold, which stays higher until it confirms a lower ceiling.
	ceiling, mayHold record.Amount
	ceilingSince     uint64

	// spoiled counts the latest of its packed Forwards that had to be taken apart.
	spoiled                    int
	spoiledSince, packsAgainAt time.Time

	grants    uint64
	grantedAt time.Time
	receipts  []*wire.Receipt
	withheld  withheld

	// While the ingress says that it is behind, charges gather for its next grant.
	behind  bool
	charges *wire.Charges
	// chargedBundle is set if the last item of charges is one.
	chargedBundle bool
}

func (s *session) open() bool { return s.account.session == s }

// carried is what the validator's earlier sessions left uncommitted.
func (s *session) carried() record.Amount { return s.account.held.Minus(s.held) }

// OnOpen starts a session, which fences the validator's last one: nothing that
// is left of it will be proposed.
func (s *Sequencer) OnOpen(now time.Time, from string, id uint64) {
	i := slices.IndexFunc(s.accounts, func(a *account) bool { return a.name == from })
	if i < 0 {
		i = len(s.accounts)
		s.accounts = append(s.accounts, &account{name: from})
	}
	if a := s.accounts[i]; a.session == nil || a.session.id != id {
		s.close(a)
		a.session = &session{id: id, account: a, heard: now}
	}
}

// OnClose ends a session at the ingress's word.
func (s *Sequencer) OnClose(from string, id uint64) {
	if session := s.sessionOf(from); session != nil && session.id == id {
		session.account.session = nil
	}
}

// OnLinkDown ends the session that ran over a link.
func (s *Sequencer) OnLinkDown(peer string) {
	if session := s.sessionOf(peer); session != nil {
		session.account.session = nil
	}
}

func (s *Sequencer) sessionOf(name string) *session {
	for _, a := range s.accounts {
		if a.name == name {
			return a.session
		}
	}
	return nil
}

func (s *Sequencer) close(a *account) {
	if a.session != nil {
		s.Send(a.name, wire.Control, &wire.Message{Close: &wire.Close{Session: a.session.id}})
		a.session = nil
	}
}

// OnTrickle takes word that a long message from a validator is arriving, behind which its session cannot be heard.
func (s *Sequencer) OnTrickle(now time.Time, from string) {
	if session := s.sessionOf(from); session != nil {
		session.heard = now
	}
}

// closeSilent also closes the sessions of validators that have been removed.
// A session's first message takes a round trip, which the timeout covers only for the nearest majority.
func (s *Sequencer) closeSilent(now time.Time, timeout time.Duration) {
	roster := s.State.Cluster().Roster
	for _, a := range s.accounts {
		if a.session != nil && (s.Pauses.Without(now, now.Sub(a.session.heard)) > timeout+s.Distances.RoundTripTo(a.name) || roster.Member(a.name) == nil) {
			s.close(a)
		}
	}
}
