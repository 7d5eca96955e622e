//go:build extras

package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
)

// overloadWithBatches is overload by large requests, ordered and not, over both APIs.
func (s *site) overloadWithBatches() (stop func() time.Duration) {
	const requestWrites = 300 // enough for a packed Forward
	writers := make([]func(context.Context) error, 12)
	for i := range writers {
		cfg := s.config()
		if i%3 > 0 {
			var err error
			cfg.Transports, err = grpctransport.DialPlain(s.GRPCAddrs(), "")
			s.must(err)
		}
		g, err := s.connect(cfg).Gateway(s.key)
		s.must(err)
		writers[i] = func(ctx context.Context) error {
			entries, write, ordered := s.newEntries(requestWrites), g.Write, i%2 == 0
			if ordered {
				write = g.WriteOrdered
			}
			if err := write(ctx, entries...); err != nil {
				return err
			}
			if ordered && !slices.IsSortedFunc(entries, func(a, b *client.Entry) int { return cmp.Compare(a.Result.Position, b.Result.Position) }) {
				return errors.New("an ordered request has committed in another order")
			}
			return s.enter(entries...)
		}
	}
	return s.repeat(writers)
}

// failUnder has a follower catch up and then lose its disk under a leader, and then kills the leader.
func (s *oldSite) failUnder(leader, follower int, programs []string) {
	s.oldDoes("trim", "--through", fmt.Sprint(s.last()-1000), "--yes")
	s.weir("leader", "move", s.Name(leader))
	for _, step := range []struct {
		what string
		fail func(...int) error
		node int
	}{{"killed", s.Kill, follower}, {"wiped", s.Wipe, follower}, {"killed", s.Kill, leader}} {
		began := time.Now()
		s.must(step.fail(step.node))
		s.awaitWrites(3000)
		s.restartAs(step.node, programs[step.node], func() {
			if step.what == "wiped" && programs[leader] == s.old {
				s.awaitJoinUnderOld(step.node)
			}
		})
		s.t.Logf("under %s, %s was %s, and was current after %v, at position %d", s.Name(leader), s.Name(step.node), step.what, time.Since(began), s.last())
	}
}

// awaitJoinUnderOld judges a far joiner by its pace. The last release holds back only for one within eight seconds, and
// where a joiner begins depends on how much of the trim its peers have carried out. So one that has kept pace with
// the rush on an equal disk, and is still too far behind, gets a faster disk for the rest of the way.
func (s *oldSite) awaitJoinUnderOld(joiner int) {
	const (
		farLag, judgedWrites = 40_000, 80_000 // six and twelve seconds of these disks
		// An equal disk gives about 1, and one whose writes cost twice as much about half.
		leastPace = 0.8
	)
	began := time.Now()
	first := s.await(joiner, "its first record", func(status api.Status) bool { return status.LastPosition > 0 })
	firstFront := s.last()
	for status := first; status.Phase != api.PhaseFollower; {
		status = s.await(joiner, "another record", func(next api.Status) bool { return next.LastPosition > status.LastPosition })
		front := max(s.last(), status.LastPosition)
		lag, written := front-status.LastPosition, front-firstFront
		pace := float64(status.LastPosition-first.LastPosition) / float64(written)
		if written >= judgedWrites && pace >= leastPace && lag > farLag {
			s.t.Logf("%s has kept a pace of %.2f, is %d records behind, and gets a faster disk", s.Name(joiner), pace, lag)
			faster := rushDisk
			faster.MiBPerSecond *= 4
			s.must(s.SetDisk(s.context(), joiner, faster))
			defer func() { s.must(s.SetDisk(s.context(), joiner, rushDisk)) }()
			break
		}
		if time.Since(began) > patience {
			s.t.Fatalf("%s has taken in %.2f of what was written since it began to join, and is %d records behind", s.Name(joiner), pace, lag)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if s.awaitVoters(upTo(s.Size())...); time.Since(began) > patience {
		s.t.Fatalf("%s took %v to join", s.Name(joiner), time.Since(began))
	}
}

var rushDisk = cluster.Disk{Sync: 5 * time.Millisecond, MiBPerSecond: 2}

func TestTwoReleasesOutlastFaultsTogether(t *testing.T) {
	old, current := lastRelease.build(t), clustertest.Binary(t)
	s := startOn(t, old, cluster.Options{
		Validators: 5, Lab: true, GRPC: true, SegmentBytes: 1 << 20, IndexSpan: 8192,
		Disk: rushDisk,
	})
	all, last, programs := upTo(s.Size()), s.Size()-1, slices.Repeat([]string{old}, s.Size())
	s.oldDoes("retention", "--remember-ids", "7d")
	stop := s.overloadWithBatches()
	s.awaitWrites(5000)
	for _, i := range all {
		programs[i] = current
		s.move(i, current)
		s.weir("validator", "wait", s.Name((i+1)%s.Size()), "--endpoint", s.URL(i))
		switch i { // each leader needs followers of the other release
		case 1:
			s.failUnder(i, last, programs)
		case 2:
			s.failUnder(last, i, programs)
		}
	}
	s.weir("upgrade", "finish")
	s.awaitWrites(10000)
	figure.RealAtMost(t, "the longest gap between acknowledgements", stop(), longestGap)
	s.checkLog(all...)
	s.checkRetries(5000)
}

// Each release is once the only source from which the other can fetch.
func TestGatewaysAndForgottenIDsPassBetweenReleases(t *testing.T) {
	s, current, till := startSmallOld(t), clustertest.Binary(t), seededKey("till", 1)
	var gateways []api.NewGateway
	for i := range 5000 { // more than a page
		gateways = append(gateways, api.NewGateway{Name: fmt.Sprint("shop-", i), PublicKey: s.key.PublicKey(), Weight: 0.1 * float64(1+i%9)})
	}
	s.must(s.AddGateways(s.context(), append(gateways, api.NewGateway{Name: till.Gateway, PublicKey: till.PublicKey()})))
	s.oldDoes("retention", "--remember-ids", "0", "--yes")
	listed := s.weir("gateway", "list", "--json")
	var written []*client.Entry
	for _, programs := range [][]string{{current, s.old, s.old}, {s.old, current, current}} {
		for i, program := range programs {
			s.must(s.Stop(s.context(), i))
			s.restartAs(i, program)
		}
		g := s.gateway(till)
		for range 60 {
			entries := s.newEntries(batchWrites)
			for _, e := range entries[1:] { // the first has no time, so it is never forgotten
				e.ID = client.NewID()
			}
			s.must(g.Write(s.context(), entries...))
			written = append(written, entries...)
		}
		s.oldDoes("trim", "--through", fmt.Sprint(len(written)), "--yes")
		s.await(1, "IDs to be forgotten", func(api.Status) bool {
			_, err := s.Endpoint(1).Call(s.context(), fmt.Sprintf("%s?gateway=%s&id=%s", api.PathLookup, till.Gateway, written[1].ID), nil, new(api.Record))
			return client.HasReason(err, api.TooOld)
		})
		s.must(s.Wipe(0))
		s.restartAs(0, programs[0])
		s.weir("leader", "move", s.Name(0))

		if s.weir("gateway", "list", "--json", "--endpoint", s.URL(0)) != listed {
			t.Error("the gateways have changed")
		}
		var retries []*client.Entry
		for _, e := range written {
			retries = append(retries, &client.Entry{ID: e.ID, Payload: e.Payload})
		}
		_ = s.gateway(till, 0).Write(s.context(), retries...) // each has its own result
		for i, e := range retries {
			if e.Result.Position != written[i].Result.Position && (e.Result.Reason != api.TooOld || i%batchWrites == 0) {
				t.Fatalf("a write got %+v, and its retry %+v", written[i].Result, e.Result)
			}
		}
	}
}
