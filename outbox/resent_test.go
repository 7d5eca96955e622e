package outbox_test

import (
	"context"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// delays are counted from a restore.
type delays map[string]time.Duration

func (s *shop) ends(d delays) map[api.ID]time.Time {
	ends := map[api.ID]time.Time{}
	for reference, delay := range d {
		id, err := api.DeriveID(reference, named(reference).Created)
		must(s.t, err)
		ends[id] = time.Now().Add(delay)
	}
	return ends
}

// silentUntil holds back the news that some transfers have committed.
type silentUntil struct {
	client.Transport
	ends map[api.ID]time.Time
}

func (l silentUntil) await(ctx context.Context, id api.ID) error {
	if end := l.ends[id]; time.Now().Before(end) && !pause.For(ctx, time.Until(end)) {
		return ctx.Err()
	}
	return nil
}

func (l silentUntil) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if err := l.await(ctx, request.ID); err != nil {
		return api.Record{}, 0, err
	}
	return l.Transport.LookupOwn(ctx, request)
}

func (l silentUntil) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	results, epoch, err := l.Transport.WriteOrdered(ctx, order, writes)
	if err == nil && results[0].Outcome == api.Committed {
		err = l.await(ctx, writes[0].ID)
	}
	return results, epoch, err
}

// undoSlowly has the log lose everything. It then takes some payments late, and this outbox hears of some late.
func (s *shop) undoSlowly(taken, heard delays) {
	refusals := s.ends(taken)
	s.log.Judge(func(w api.Write) (result api.Result) {
		if time.Now().Before(refusals[w.ID]) {
			result = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 100}
		}
		return result
	})
	s.log.Restore(0)
	s.cfg.Cluster.Transports = []client.Transport{silentUntil{s.log.Cluster().Transports[0], s.ends(heard)}}
	s.restart()
}

// In each case a repeat's first outbox pays it too early, while "stuck" keeps this one looking its repeats up.
func TestAnOutboxReportsADisorderWhicheverAnswerItHearsFirst(t *testing.T) {
	for name, c := range map[string]struct {
		disorder func(s, other *shop)
		want     []string
	}{
		"lookups end in another order": {func(s, other *shop) {
			third := s.another()
			other.commit("a", "b")
			third.commit("charge")
			other.commit("refund")
			s.commit("a", "b", "charge", "refund")
			s.undoSlowly(delays{"stuck": 2 * time.Minute, "charge": 30 * time.Second}, delays{"b": 20 * time.Second})
		}, []string{"a", "b", "refund", "charge", "stuck"}},
		"a lookup ends before an earlier write": {func(s, other *shop) {
			s.commit("charge")
			other.commit("refund", "fee")
			s.commit("refund", "fee")
			s.undoSlowly(delays{"stuck": 2 * time.Minute, "charge": 20 * time.Second, "fee": 30 * time.Second}, delays{"refund": 40 * time.Second, "charge": time.Minute})
		}, []string{"refund", "charge", "fee", "stuck"}},
		"a second restore comes between two answers": {func(s, other *shop) {
			other.commit("charge")
			s.another().commit("refund")
			s.commit("charge", "refund")
			s.undoSlowly(delays{"stuck": 2 * time.Minute, "charge": 20 * time.Second}, delays{"refund": time.Minute})
			time.Sleep(45 * time.Second)
			must(s.t, s.Close())
			s.log.Restore(2)
			s.open()
		}, []string{"refund", "charge", "stuck"}},
	} {
		t.Run(name, func(t *testing.T) {
			withTurns(t, func(s, other *shop) {
				s.another().commit("stuck")
				c.disorder(s, other)
				time.Sleep(2 * time.Minute)
				s.wantPaid(c.want...)
				s.wantProblem(`"charge", and perhaps some just before it, is now out of order, behind "refund"`)
			})
		})
	}
}

func TestALateRepeatThatKeepsItsPlaceIsNoDisorder(t *testing.T) {
	withTurns(t, func(s, other *shop) {
		other.commit("first")
		s.commit("second", "first")
		s.undoSlowly(delays{"second": 20 * time.Second}, nil)
		time.Sleep(2 * time.Minute)
		if s.wantPaid("first", "second"); len(s.Status().Problems) > 0 {
			s.t.Error(s.Status().Problems)
		}
	})
}
