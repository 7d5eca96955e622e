package outbox_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

func TestSparseJournalsNeitherFillTheOutboxEarlyNorLosePayloads(t *testing.T) {
	const limit = 400_000
	for name, next := range map[string]func(s *shop, reference string){
		"of lone commits": func(s *shop, reference string) { s.await(reference, outbox.Committed) },
		"of cancelled payloads": func(s *shop, reference string) {
			s.log.ProxyLimit.Store(999)
			if _, err := s.Put(named("large "+reference), make([]byte, 1000)); !client.HasReason(err, outbox.Full) {
				s.cancel("large " + reference)
				s.await("large "+reference, outbox.Cancelled)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				disk, random := memdisk.New(), rand.New(rand.NewPCG(1, 1))
				s.cfg.Dir, s.cfg.Keep, s.cfg.MaxBytes = s.t.TempDir(), day, limit
				s.cfg = s.cfg.Sized(256, 30_000)
				must(s.t, s.cfg.On(disk).Create())
				s.restartOn(disk)
				var references []string
				for {
					reference := fmt.Sprintf("sale-%05d", len(references))
					if _, err := s.Put(named(reference), []byte(reference)); err != nil {
						wantRefusal(s.t, outbox.Full)(outbox.Transfer{}, err)
						break
					}
					references = append(references, reference)
					next(s, reference)
					if time.Sleep(100 * time.Millisecond); len(references)%200 == 0 {
						must(s.t, s.Still(func() { disk = disk.Clone() }))
						disk.PowerLoss(random)
						s.restartOn(disk)
					}
				}
				if held, used := s.Status().Bytes, disk.Used(); held < limit*9/10 || used > 2*limit {
					s.t.Fatalf("it is full with %d bytes, and its files take %d", held, used)
				}
				s.log.ProxyLimit.Store(0)
				s.drain()
				s.restoreFrom(fakelog.New().Copy())
				s.wantLog(references...)
			})
		})
	}
}

func TestPayloadsThatTheSenderHoldsAreMovedToo(t *testing.T) {
	const limit = 400_000
	for name, crash := range map[string]bool{"while it waits for an answer": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				disk := memdisk.New()
				s.cfg.Dir, s.cfg.Keep, s.cfg.MaxBytes = s.t.TempDir(), day, limit
				s.cfg = s.cfg.Sized(256, 30_000)
				must(s.t, s.cfg.On(disk).Create())
				s.log.Judge(takesOnlyVoids)
				s.restartOn(disk)
				for i := range 15 { // each of which leaves a sparse journal
					s.put(fmt.Sprint("sale-", i))
					_, err := s.Put(named(fmt.Sprint("large-", i)), make([]byte, 30_000))
					must(s.t, err)
					_, err = s.Cancel(named(fmt.Sprint("large-", i)))
					must(s.t, err)
					time.Sleep(time.Second)
				}
				time.Sleep(time.Minute) // by which the sender has taken them all
				if crash {
					must(s.t, s.Still(func() { disk = disk.Clone() }))
					s.log.SetDown(true)
					s.restartOn(disk)
				}
				for i := range 18 { // whose journals are full, and so crowd the files
					_, err := s.Put(named(fmt.Sprint("kept-", i)), make([]byte, 20_000))
					must(s.t, err)
					time.Sleep(5 * time.Second)
				}
				s.log.Judge(nil)
				s.log.SetDown(false)
				s.drain()
				s.restoreFrom(fakelog.New().Copy())
				if status := s.Status(); status.Lost > 0 || len(s.log.Payloads()) != 33 {
					s.t.Errorf("the log holds %d, and the status is %+v", len(s.log.Payloads()), status)
				}
			})
		})
	}
}
