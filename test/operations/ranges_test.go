//go:build extras

package operations

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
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
