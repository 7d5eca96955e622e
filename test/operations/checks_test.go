//go:build extras

package operations

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/check"
)

// audit puts what a site's gateway was told before the lab's checker, which has the rules.
type audit struct {
	site       *site
	ledger     *check.Ledger
	violations check.Violations
}

func (s *site) newAudit() *audit {
	a := &audit{site: s}
	a.ledger = check.NewLedger(1, a, &a.violations)
	return a
}

func (a *audit) Name(uint32) string { return a.site.key.Gateway }

func (a *audit) Key(gateway string, id *api.ID) (check.Key, bool) {
	return check.Key{Seq: uint32(binary.BigEndian.Uint64(id[:]))}, gateway == a.site.key.Gateway
}

// attempt is a sending of the write that was acknowledged at a position. Its
// signature is left out, since keys change.
func (a *audit) attempt(position uint64, purpose check.Purpose) *check.Attempt {
	e, gateway := a.site.at(position), a.site.key.Gateway
	key, _ := a.Key(gateway, &e.ID)
	return &check.Attempt{Key: key, Purpose: purpose, Position: position, Digest: check.Digest(gateway, &e.ID, e.Payload, nil)}
}

func (a *audit) conclude(t *testing.T, of string) {
	t.Helper()
	if found := a.violations.List(); len(found) > 0 {
		t.Fatalf("%s:\n%s", of, strings.Join(found, "\n"))
	}
}

// checkLog reads all that each validator holds, which must be exactly what was
// acknowledged. No write may be under way.
func (s *site) checkLog(nodes ...int) {
	s.t.Helper()
	own := s.own(s.last())
	for _, i := range nodes {
		a := s.newAudit()
		for _, position := range own {
			sent := a.attempt(position, check.Honest)
			a.ledger.Sending(sent)
			a.ledger.Answered(sent, &api.Result{Outcome: api.Committed, Position: position})
		}
		log := check.NewLog(a.ledger, 1, uint64(len(own)) < s.last())
		s.readAll(i, log.Reader(s.Name(i), 1))
		log.Finish()
		a.conclude(s.t, s.Name(i))
	}
}

func (s *site) readAll(node int, reader *check.Reader) {
	s.t.Helper()
	c, ctx := s.client(node), s.context()
	for from, epoch := uint64(0), uint64(0); from <= s.last(); {
		page, err := c.Read(ctx, client.Query{From: from, Epoch: epoch, Limit: api.MaxPageRecords})
		if client.HasReason(err, api.Trimmed) && from != 0 {
			from = 0 // retention overtook the reader
			continue
		}
		if s.must(err); page.Last != s.last() {
			s.t.Fatalf("%s ends at position %d, but the last acknowledged is %d", s.Name(node), page.Last, s.last())
		}
		if from == 0 {
			reader.Trimmed(page.Next - uint64(len(page.Records)))
		}
		for _, r := range page.Records {
			r.Signature = nil
			reader.Visit(&r)
		}
		from, epoch = page.Next, page.Epoch
	}
}

func (s *site) checkRecord(t *testing.T, r api.Record) {
	t.Helper()
	a := s.newAudit()
	r.Signature = nil
	a.ledger.ReadBack(a.attempt(r.Position, check.Honest), &r)
	a.conclude(t, "a record")
}

// checkRetries sends the writes at positions 1 through last again. Each must get its first answer.
func (s *site) checkRetries(last uint64, nodes ...int) {
	s.t.Helper()
	var entries []*client.Entry
	positions := s.own(last)
	for _, position := range positions {
		entries = append(entries, s.at(position))
	}
	a, g := s.newAudit(), s.gateway(s.key, nodes...)
	s.must(g.Write(s.context(), entries...))
	for i, e := range entries {
		a.ledger.Answered(a.attempt(positions[i], check.Resend), &e.Result)
	}
	changed := &client.Entry{ID: s.at(1).ID, Payload: []byte("another payload")}
	if err := g.Write(s.context(), changed); changed.Result.Outcome != api.Invalid {
		s.t.Fatalf("the first ID with another payload got %+v, %v", changed.Result, err)
	}
	a.ledger.Answered(a.attempt(1, check.Conflict), &changed.Result)
	a.conclude(s.t, "retries")
}
