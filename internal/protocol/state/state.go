// Package state is what the log says besides its records: the members, the
// gateways and their keys, the tokens, the consumers, the bound and the retention.
package state

import (
	"crypto/sha256"
	"crypto/subtle"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// State is changed by the validator's loop alone. Any goroutine may call
// Cluster, Date, Info, TokenOf, RoleOf and the methods of Gateways that say so.
//
// It may be ahead of the local log, since a joining validator starts from a
// peer's checkpoint and fills its log afterwards.
type State struct {
	Gateways Gateways

	index        uint64
	term         uint64
	changed      uint64
	commanded    uint64
	rekeyed      uint64
	date         atomic.Int64
	disorder     atomic.Pointer[wire.DateDisorder]
	trimmedTimes atomic.Pointer[wire.TrimmedTimes]
	cluster      atomic.Pointer[wire.Cluster]
	consumers    atomic.Pointer[Consumers]
	deadlines    atomic.Pointer[Deadlines]
	described    atomic.Pointer[described]
}

// Index is the last entry that the state includes.
func (s *State) Index() uint64 { return s.index }

// Term is that entry's. It is zero if the state comes from a checkpoint that did not say.
func (s *State) Term() uint64 { return s.term }

// Changed is the last entry applied here that was more than records or cursors.
func (s *State) Changed() uint64 { return s.changed }

// Commanded is the last entry that may have changed the gateways, the tokens or a setting.
func (s *State) Commanded() uint64 { return s.commanded }

// Rekeyed is the last entry that may have changed a registered gateway's keys. A command's repeat does not move it.
func (s *State) Rekeyed() uint64 { return s.rekeyed }

// Cluster returns a value that never changes, or nil if there is no log yet.
func (s *State) Cluster() *wire.Cluster { return s.cluster.Load() }

func (s *State) draft() *wire.Cluster { return proto.CloneOf(s.Cluster()) }

// TokenOf returns the entry for a bearer token, or nil.
func (s *State) TokenOf(token string) *wire.Token {
	hash := sha256.Sum256([]byte(token))
	for _, t := range s.Cluster().GetTokens() {
		if subtle.ConstantTimeCompare(t.Sha256, hash[:]) == 1 {
			return t
		}
	}
	return nil
}

// RoleOf returns the role of a bearer token.
func (s *State) RoleOf(token string) (api.Role, bool) {
	t := s.TokenOf(token)
	return api.Role(t.GetRole()), t != nil
}

// Snapshot is the state at one index. It never changes.
type Snapshot struct {
	Checkpoint *wire.Checkpoint
	Pages      []*Page
}

// Snapshot is cheap, as it shares the pages.
func (s *State) Snapshot() Snapshot {
	pages := s.Gateways.snapshot()
	checkpoint := checkpointOf(s.index, s.Cluster())
	checkpoint.DateUnixMilli, checkpoint.DateDisorder, checkpoint.TrimmedTimes = s.date.Load(), s.Disorder(), s.TrimmedTimes()
	if s.Level() >= record.Level4 {
		checkpoint.Term = s.term
		checkpoint.Consumers = s.Consumers()
		checkpoint.Deadlines = s.Deadlines().encode()
	}
	for _, p := range pages {
		checkpoint.PageVersions = append(checkpoint.PageVersions, p.Version)
	}
	return Snapshot{Checkpoint: checkpoint, Pages: pages}
}

// Restore replaces the state.
func (s *State) Restore(snapshot Snapshot) {
	s.index, s.term = snapshot.Checkpoint.Index, snapshot.Checkpoint.Term
	s.commanded, s.rekeyed = s.index, s.index // a checkpoint does not say
	s.Gateways.restore(snapshot.Pages)
	s.cluster.Store(snapshot.Checkpoint.Cluster)
	s.setConsumers(snapshot.Checkpoint.Consumers)
	s.restoreDeadlines(snapshot.Checkpoint.Deadlines)
	s.disorder.Store(disorderOf(snapshot.Checkpoint))
	s.trimmedTimes.Store(snapshot.Checkpoint.TrimmedTimes)
	s.date.Store(snapshot.Checkpoint.DateUnixMilli)
}
