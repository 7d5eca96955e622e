package outbox_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
)

// This sample has what release 0.7.0 added to a row. A restore has just undone two payments that another outbox had made,
// of which it had found one and been given the other, and then one of its own that has three legs. One more has expired.
const featuresSample = "../test/formats/testdata/v7/outbox-legs"

// Simulated time begins at this moment.
var sampleTime = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func sampled(reference string) outbox.Name {
	if reference == "late" {
		return outbox.Name{Reference: reference, Created: sampleTime.Add(-time.Hour)}
	}
	return outbox.Name{Reference: reference, Created: sampleTime}
}

func (s *shop) saveFeaturesSample() {
	s.log.SetDeadline(time.Minute)
	other := s.another()
	other.pay(sampled("found"))
	other.pay(sampled("given"))
	other.drain()
	must(s.t, other.Close())
	_, err := s.Get(sampled("found"))
	must(s.t, err)
	s.pay(sampled("given"))
	s.drain()
	_, err = s.PutItem(outbox.Item{Name: sampled("debit"), Payload: []byte("debit"), Legs: [][]byte{[]byte("credit"), []byte("fee")}})
	must(s.t, err)
	s.pay(sampled("late"))
	s.drain()
	s.log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 100}))
	s.undoAll()
	must(s.t, s.Close())
	must(s.t, os.CopyFS(featuresSample, os.DirFS(s.cfg.Dir)))
	for _, folder := range []string{"/", "/store/"} {
		must(s.t, os.Remove(featuresSample+folder+disk.LockName))
	}
}

func TestASampleWithLegsAndOthersPaymentsStillSendsThemInOrder(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		if s.useFolder(); *writeSample {
			s.open()
			s.saveFeaturesSample()
		}
		s.openRestored(featuresSample)
		s.wantPaid("found", "given", "debit", "credit", "fee")
		if late, err := s.Get(sampled("late")); late.State != outbox.Expired || s.Status().Expired != 1 || len(s.log.Records()) != 6 {
			s.t.Errorf("the overdue payment is %+v, %v, and the log holds %+v", late, err, s.log.Records())
		}
	})
}
