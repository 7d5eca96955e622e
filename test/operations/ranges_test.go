//go:build extras

package operations

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAValidatorThatNeverHeldTheTrimmedRecordsKnowsTheirTimes(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	gateway := s.gateway(s.key)
	for range 400 { // with IDs that hold times, and enough bytes to fill several files
		payload := make([]byte, 1024)
		_, _ = rand.Read(payload)
		s.must(gateway.Write(s.context(), &client.Entry{ID: client.NewID(), Payload: payload}))
	}
	began := time.Now().Add(-time.Hour)
	cutOff := time.Now().Add(2 * time.Millisecond).Truncate(time.Millisecond)
	time.Sleep(time.Until(cutOff))
	s.trim(400, 0, 1, 2)
	s.must(s.gateway(s.key).Write(s.context(), &client.Entry{ID: client.NewID()}))
	s.must(s.Wipe(2))
	s.must(s.Restart(2))
	s.awaitVoters(0, 1, 2)
	for i := range 3 {
		page, err := s.client(i).Read(s.context(), client.Query{Filter: api.Filter{CreatedSince: cutOff}})
		if err != nil || len(page.Records) != 1 {
			t.Errorf("%s gave %+v and %v for a range after the trim", s.Name(i), page, err)
		}
		if _, err := s.client(i).Read(s.context(), client.Query{Filter: api.Filter{Since: began}}); !client.HasReason(err, api.Trimmed) {
			t.Errorf("%s gave %v for a trimmed range", s.Name(i), err)
		}
	}
}

// writeDated writes records whose IDs hold times, and which fill several files. It returns a time after them all.
func (s *site) writeDated() time.Time {
	s.t.Helper()
	s.extend(nil, 400, client.NewID)
	after := time.Now().Add(2 * time.Millisecond).Truncate(time.Millisecond)
	time.Sleep(time.Until(after) + 2*time.Millisecond)
	return after
}

func (s *site) wantRanges(node int, since time.Time, records int) {
	s.t.Helper()
	for _, filter := range []api.Filter{{CreatedSince: since}, {Since: since}} {
		if page, err := s.client(node).Read(s.context(), client.Query{Filter: filter}); err != nil || len(page.Records) != records {
			s.t.Errorf("%s gave %d records and %v for %+v", s.Name(node), len(page.Records), err, filter)
		}
	}
}

func TestAValidatorThatKeepsItsStateButNotItsLogLearnsTheTrimmedTimes(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	since := s.writeDated()
	s.writeDated()
	s.trim(100, 0, 1, 2) // which saves a state that is past all of these
	s.must(s.Stop(s.context(), 2))
	files, _ := filepath.Glob(filepath.Join(s.DataDir(2), "log-*"))
	for _, file := range files {
		s.must(os.Remove(file))
	}
	s.trim(400, 0, 1)
	s.must(s.Restart(2))
	s.awaitVoters(0, 1, 2)
	s.wantRanges(2, since, 400)
}

func TestARestoredLogKnowsTheTimesOfJustWhatItLacks(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	since := s.writeDated()
	s.trim(400, 0)
	s.backUp(dir)
	s.writeDated()
	s.backUp(dir)
	s.trim(800, 0)
	s.backUp(dir)
	s.weir("restore", dir, "--config", s.wiped(), "--all-history")
	s.startAgain()
	s.wantRanges(0, since, 400)
}

func TestAValidatorOfTheLastReleaseTakesCheckInsAndAnswersNoRange(t *testing.T) {
	t.Parallel()
	old := clustertest.StartProgram(t, release040.build(t), cluster.Options{Validators: 1, GRPC: true})
	s := &site{Cluster: old, t: t, key: seededKey("shop", 1)}
	s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: "shop", PublicKey: s.key.PublicKey()}}))
	overGRPC, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	var waiting int64
	for _, transports := range [][]client.Transport{nil, overGRPC} {
		cfg := s.config()
		cfg.Transports = transports
		c := s.connect(cfg)
		gateway, err := c.Gateway(s.key)
		s.must(err)
		gateway.ReportOutbox(func() (int64, time.Duration) { return waiting, time.Minute })
		for range 2 {
			waiting++
			result, err := gateway.CheckIn(s.context())
			s.must(err)
			shown, err := c.Outbox(s.context(), "shop")
			if s.must(err); shown.Waiting != waiting || result.Last != uint64(waiting-1) || result.Time.IsZero() != (result.Last == 0) {
				t.Errorf("a check-in with %d waiting got %+v, and left %+v", waiting, result, shown)
			}
			s.must(gateway.Write(s.context(), &client.Entry{ID: client.NewID()}))
		}
		for _, filter := range []api.Filter{{Until: time.Now()}, {CreatedSince: time.Now()}} {
			if _, err := c.Read(s.context(), client.Query{Filter: filter}); !client.HasReason(err, api.UpgradeNeeded) {
				t.Errorf("%+v gave %v", filter, err)
			}
		}
	}
}

func TestAValidatorOfTheLastReleaseFindsARangeByANewCheckpoint(t *testing.T) {
	t.Parallel()
	s := startOld(t)
	s.install(clustertest.Binary(t))
	for i := 1; i < s.Size(); i++ {
		s.must(s.Stop(s.context(), i))
		s.must(s.Restart(i))
		s.awaitVoters(upTo(s.Size())...)
	}
	s.write(1500)
	s.weir("trim", "--through", "1200", "--yes")
	for i := 1; i < s.Size(); i++ {
		s.await(i, "the trim", func(api.Status) bool {
			_, err := os.Stat(filepath.Join(s.DataDir(i), "log-segment-0000000000000001"))
			return err != nil
		})
	}
	s.install(s.old)
	s.must(s.Wipe(0))
	s.must(s.Restart(0))
	s.await(0, "a checkpoint", func(status api.Status) bool { return status.Ready && status.LastPosition == 1500 })

	full, err := s.client(1).Read(s.context(), client.Query{})
	s.must(err)
	last := full.Records[len(full.Records)-1].Time
	want := slices.DeleteFunc(full.Records, func(r api.Record) bool { return r.Time != last })
	var page api.Page
	_, err = s.Endpoint(0).Call(s.context(), api.PathRecords+"?since="+api.FormatTime(last.Time), nil, &page)
	if err != nil || len(page.Records) != len(want) {
		t.Errorf("it found %d of %d records, with %v", len(page.Records), len(want), err)
	}
	if _, err = s.Endpoint(0).Call(s.context(), api.PathRecords+"?since=2020-01-01", nil, &page); api.ReasonOf(err) != api.Trimmed {
		t.Errorf("a trimmed range gave %v", err)
	}
}

func TestAValidatorIndexesTheTimesOfFilesThatHaveNoIndex(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(1500)
	first := filepath.Join(s.DataDir(0), "times-0000000000000000")
	indexed := func(api.Status) bool {
		_, err := os.Stat(first)
		return err == nil
	}
	s.await(0, "the index of new records", indexed)
	s.must(s.Stop(s.context(), 0))
	s.must(os.Remove(first))
	s.must(s.Restart(0))
	s.await(0, "the index of old records", indexed)
}
