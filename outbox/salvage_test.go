package outbox_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
)

// distant takes a second for each lookup or ordered request.
type distant struct{ client.Transport }

func (d distant) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	defer time.Sleep(time.Second)
	return d.Transport.LookupOwn(ctx, request)
}

func (d distant) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	defer time.Sleep(time.Second)
	return d.Transport.WriteOrdered(ctx, order, writes)
}

func (s *shop) openFarAway() {
	s.cfg.Cluster.Transports = []client.Transport{distant{s.cfg.Cluster.Transports[0]}}
	s.open()
}

// putNumbers has the references count from zero.
func (s *shop) putNumbers(count int) {
	items := make([]outbox.Item, count)
	for i := range items {
		items[i] = outbox.Item{Name: named(fmt.Sprint(i)), Payload: fmt.Append(nil, i)}
	}
	_, err := s.PutAll(items)
	must(s.t, err)
}

func TestASalvageHoldsNoTransferUpBehindALongHistory(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putNumbers(3000)
		time.Sleep(2 * keep)
		backup := s.log.Copy()
		s.commit("undone")
		must(s.t, s.Close())
		s.log.RestoreFrom(backup, 1, 2900, 3000)
		s.openFarAway()
		if time.Sleep(time.Minute); len(s.log.Records()) != 3001 {
			s.t.Fatalf("it has not sent the undone transfer again; the status is %+v", s.Status())
		}
		s.restart()
		s.wantProblem("looking up its old transfers")
		s.await("2999", outbox.Lost)
		if got, err := s.Put(named("2998"), []byte("2998")); err != nil || got.Epoch != s.log.Epoch() {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		if time.Sleep(5 * time.Minute); s.Status().Lost != 3 || len(s.Status().Problems) != 1 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
	})
}

func TestTransfersThatASalvagePutsOutOfOrderAreAProblem(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a", "charge", "refund")
		if s.restoreFrom(s.log.Copy(), 3); len(s.Status().Problems) > 0 {
			s.t.Fatalf("the order holds, but the status is %+v", s.Status())
		}
		s.restoreFrom(s.log.Copy(), 2)
		s.wantProblem(`"charge", and perhaps some just before it, is now out of order`)
	})
}

func TestAGrowthAfterASalvageHidesNoDisorder(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a", "charge", "refund")
		must(s.t, s.Close())
		s.log.RestoreFrom(s.log.Copy(), 2)
		s.log.Grow()
		s.open()
		time.Sleep(time.Minute)
		s.wantProblem("is now out of order")
	})
}

func TestTransfersThatWereCancelledElsewhereTakeNoRequestEach(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.SetDown(true)
		s.putNumbers(400)
		must(s.t, s.Close())
		s.log.SetDown(false)
		other := s.another()
		var paid []string
		for i := 0; i < 400; i += 2 {
			other.cancel(fmt.Sprint(i))
			paid = append(paid, fmt.Sprint(i+1))
		}
		other.drain()
		s.openFarAway()
		if s.wantPaid(paid...); s.log.Lookups() > 10 { // a few see to old payloads
			s.t.Errorf("it made %d lookups, which validators ration", s.log.Lookups())
		}
	})
}

// slowSyncs is a disk on which each takes a tenth of a second.
type slowSyncs struct{ disk.FS }

type slowFile struct{ disk.File }

func (s slowSyncs) Create(name string) (disk.File, error) {
	f, err := s.FS.Create(name)
	return slowFile{f}, err
}

func (f slowFile) Sync() error {
	time.Sleep(100 * time.Millisecond)
	return f.File.Sync()
}

func TestABusyOutboxGetsThroughItsDoubts(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putNumbers(3000)
		time.Sleep(2 * keep)
		must(s.t, s.Close())
		s.log.RestoreFrom(s.log.Copy(), 1)
		s.cfg = s.cfg.Through(func(fs disk.FS) disk.FS { return slowSyncs{fs} })
		s.openFarAway()
		for s.Status().Epoch == 1 {
			time.Sleep(time.Second)
		}
		s.cfg.Cluster = s.log.Cluster()
		s.restart()
		var callers sync.WaitGroup
		for i := range 3000 {
			callers.Go(func() { _, _ = s.Put(named(fmt.Sprint("new-", i)), []byte("new")) })
			time.Sleep(10 * time.Millisecond)
		}
		if got := s.Status(); got.Lost != 1 || len(got.Problems) != 1 {
			s.t.Errorf("the status is %+v", got)
		}
		callers.Wait()
	})
}
