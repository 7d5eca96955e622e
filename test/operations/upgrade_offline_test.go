//go:build extras

package operations

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/record"
)

func startOutOfService(t *testing.T, r release) *oldSite {
	s := startOn(t, r.build(t), cluster.Options{Lab: true, SegmentBytes: 32 << 10, IndexSpan: 512})
	s.oldDoes("retention", "--remember-ids", "forever")
	s.write(600)
	s.oldDoes("trim", "--through", "300", "--yes")
	s.install(clustertest.Binary(t))
	return s
}

func TestAClusterOfAnyOlderReleaseIsUpgradedByStoppingIt(t *testing.T) {
	t.Parallel()
	for _, r := range []release{release030, release040, release050} {
		t.Run(string(r), func(t *testing.T) {
			t.Parallel()
			s, all := startOutOfService(t, r), upTo(3)
			s.must(s.Stop(s.context(), 0))
			s.must(s.Restart(0))
			s.awaitWaiting("older than 0.6.0 runs on v2, v3")
			if err := s.gateway(s.key, 0).TryWrite(s.context(), s.newEntries(1)...); !client.HasReason(err, api.NoLeader) && !client.HasReason(err, api.CatchingUp) {
				t.Fatalf("beside the old release, a write got %v", err)
			}

			s.must(s.Stop(s.context(), all...))
			s.must(s.Restart(all...))
			s.awaitVoters(all...)
			s.write(batchWrites)
			if level := s.status(0).Level; level < uint32(record.OldestLevelInService) {
				t.Errorf("a write committed at level %d", level)
			}
			s.weir("upgrade", "finish")
			s.checkLog(all...)
			s.checkRetries(s.last())
			s.weir("verify", "--cluster")
		})
	}
}

// That release left no marker, so each disk is unproved.
func TestAVouchStartsAClusterOf040WithAVoterGone(t *testing.T) {
	t.Parallel()
	s := startOutOfService(t, release040)
	s.awaitVoters(upTo(3)...)
	s.must(s.Stop(s.context(), upTo(3)...))
	s.must(s.Restart(0, 1))
	s.awaitWaiting("missing: " + s.Name(2))
	s.weir("vouch", "--config", s.ConfigPath(0), "--without", s.Name(2), "--yes")
	s.write(batchWrites, 0, 1)
	if status := s.status(0); status.Epoch == api.FirstEpoch || status.Level < uint32(record.OldestLevelInService) {
		t.Errorf("the log is in epoch %d, at level %d", status.Epoch, status.Level)
	}
	s.checkLog(0, 1)
}

// Over gRPC that release passes over the fields that it does not know, and would answer with other records.
func TestNoRangeIsReadFromAValidatorOf040(t *testing.T) {
	t.Parallel()
	s := startOn(t, release040.build(t), cluster.Options{Validators: 1, GRPC: true})
	s.write(batchWrites)
	overGRPC, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	for _, transports := range [][]client.Transport{nil, overGRPC} {
		cfg := s.config()
		cfg.Transports = transports
		page, err := s.connect(cfg).Read(s.context(), client.Query{Filter: api.Filter{CreatedSince: time.Now().Add(time.Hour)}})
		if !client.HasReason(err, api.UpgradeNeeded) && !client.HasReason(err, api.Malformed) {
			t.Errorf("it gave %d records, and %v", len(page.Records), err)
		}
	}
}
