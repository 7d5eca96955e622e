package outbox_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// journals returns the bytes of every journal, by the name of its file.
func (s *shop) journals(disk *memdisk.Disk) map[string][]byte {
	found := map[string][]byte{}
	names, err := disk.List()
	must(s.t, err)
	for _, name := range names {
		if strings.Contains(name, ".journal.") {
			found[name], err = mirror.ReadOne(disk, name)
			must(s.t, err)
		}
	}
	return found
}

// loseChanges kills the outbox, and starts it on a disk that has lost what lost did in both copies of the journal.
func (s *shop) loseChanges(disk *memdisk.Disk, lost, then func()) {
	before := s.journals(disk)
	lost()
	after := s.journals(disk)
	then()
	killed := disk.Clone()
	for name, data := range s.journals(killed) {
		// Each ended in an empty frame, whose place the next one took.
		if from, to := len(before[name]), len(after[name]); to == len(data) && to > from {
			clear(data[from-mirror.HeadBytes:])
		} else if to > from {
			clear(data[from-mirror.HeadBytes : to-mirror.HeadBytes])
		}
		must(s.t, mirror.Replace(killed, name, data))
	}
	s.restartOn(killed)
}

func TestACancellationOutlivesDamageToBothJournals(t *testing.T) {
	t.Parallel()
	for _, last := range []bool{false, true} {
		t.Run(fmt.Sprint("last=", last), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("first")
			s.log.Judge(takesOnlyVoids)
			s.put("sale")
			s.restart()
			s.put("second")
			want := []string{"first", "second"}
			s.loseChanges(disk, func() { s.cancel("sale"); s.wantVoid("sale") }, func() {
				if !last {
					s.put("third")
					want = append(want, "third")
				}
			})
			if !s.Status().Forgot {
				t.Fatalf("there is no notice, and the status is %+v", s.Status())
			}
			s.log.Judge(nil)
			s.drain()
			s.wantVoid("sale")
			s.wantLog(want...)
		})
	}
}

func TestDamageToTheEndOfBothJournalsGivesANotice(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.log.SetDown(true)
	s.restart()
	s.put("early")
	s.loseChanges(disk, func() { s.put("sale") }, func() {})
	s.log.SetDown(false)
	if s.commit("early", "sale"); !s.Status().Forgot {
		t.Errorf("there is no notice, and the status is %+v", s.Status())
	}
}

func TestCancelledPayloadsDoNotTakeTheFilesPastTwiceTheLimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cfg                outbox.Config
		payload, keepEvery int
	}{
		"small files": {outbox.Config{MaxBytes: 100_000}.Small(), 500, 10},
		"fuller ones": {outbox.Config{MaxBytes: 100_000}.Small(), 500, 4},
		"real ones":   {outbox.Config{MaxBytes: 64 << 20}, 200_000, 10},
	} {
		t.Run(name, func(t *testing.T) {
			disk, kept := memdisk.New(), 0
			s := newShop(t, c.cfg.On(disk))
			s.log.ProxyLimit.Store(1) // which only voids pass
			measure := func(when string, least int64) {
				if used := disk.Used(); used < least || used > 2*c.cfg.MaxBytes {
					t.Fatalf("%s its files take %d bytes, and the status is %+v", when, used, s.Status())
				}
			}
			for i := 0; ; i++ {
				reference := fmt.Sprint(i)
				if _, err := s.Put(named(reference), make([]byte, c.payload)); err != nil {
					wantRefusal(t, outbox.Full)(outbox.Transfer{}, err)
					break
				}
				if c.cfg.MaxBytes >= 64<<20 { // with chunks of four rows, one checkpoint's catalog outweighs the room that is kept for it
					measure("as it fills", 0)
				}
				if i%c.keepEvery == 0 {
					kept++
					continue
				}
				s.cancel(reference)
				s.await(reference, outbox.Cancelled)
			}
			s.restart()
			measure("when it is full", c.cfg.MaxBytes)
			s.log.ProxyLimit.Store(0)
			s.drain()
			s.restart()
			measure("when it has drained", 0)
			if len(s.log.Payloads()) != kept || kept < 10 {
				t.Errorf("the log holds %d of %d", len(s.log.Payloads()), kept)
			}
		})
	}
}

func TestCancellingWhatTheSenderHoldsTakesLittleDisk(t *testing.T) {
	const cancellations = 50
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("first")
	s.log.SetDown(true)
	s.putMany(9000)
	oldest, err := s.List(outbox.Waiting, "")
	must(t, err)
	var before int64
	for i, transfer := range oldest[:1+cancellations] {
		attempts := s.Status().Attempts.Refused
		waitFor(t, "an attempt", func() bool { return s.Status().Attempts.Refused > attempts || i%10 != 0 })
		_, err := s.Cancel(named(transfer.Reference))
		if must(t, err); i == 0 {
			before = disk.Used()
		}
	}
	if each := (disk.Used() - before) / cancellations; each > 20_000 {
		t.Errorf("each cancellation took %d bytes", each)
	}
}

func TestFramesOfADeletedJournalAreNotReplayed(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a", "b")
	var stale []byte
	for _, stale = range s.journals(disk) {
		break
	}
	s.restart()
	s.commit("c")
	killed := disk.Clone()
	for name, data := range s.journals(killed) {
		if strings.HasSuffix(name, ".a") {
			must(t, mirror.Replace(killed, name, append(data, stale...)))
		}
	}
	if s.restartOn(killed); s.Status().Forgot || s.Status().Committed != 3 || s.Status().Waiting != 0 {
		t.Fatalf("the status is %+v", s.Status())
	}
	s.commit("d")
	s.wantLog("a", "b", "c", "d")
}
