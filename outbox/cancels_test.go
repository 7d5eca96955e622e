package outbox_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// journals returns the bytes of every journal, by the name of its file.
func (s *shop) journals(disk *memdisk.Disk) map[string][]byte {
	found := map[string][]byte{}
	names, err := disk.List()
	must(s.t, err)
	for _, name := range names {
		if strings.Contains(name, ".journal.") {
			found[name], err = twin.ReadOne(disk, name)
			must(s.t, err)
		}
	}
	return found
}

func TestACancellationOutlivesDamageToBothJournals(t *testing.T) {
	t.Parallel()
	for _, last := range []bool{false, true} {
		t.Run(fmt.Sprint("last=", last), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.log.SetDown(true)
			s.restart()
			s.put("sale")
			before := s.journals(disk)
			_, err := s.Cancel("sale")
			must(t, err)
			after := s.journals(disk)
			if !last {
				s.put("next")
			}
			killed := disk.Clone()
			for name, data := range s.journals(killed) {
				clear(data[len(before[name]):len(after[name])])
				must(t, twin.Replace(killed, name, data))
			}
			s.restartOn(killed)
			if transfer, err := s.Get("sale"); transfer.State != outbox.Cancelled || !s.Status().Forgot {
				t.Fatalf("it is %+v, %v, and the status is %+v", transfer, err, s.Status())
			}
		})
	}
}

func TestCancelledPayloadsDoNotTakeTheFilesPastTwiceTheLimit(t *testing.T) {
	const limit = 100_000
	disk := memdisk.New()
	s := newShop(t, outbox.Config{MaxBytes: limit}.On(disk).Small())
	s.log.SetDown(true)
	s.restart()
	for i := 0; ; i++ {
		reference := fmt.Sprint(i)
		if _, err := s.Put(reference, make([]byte, 500)); err != nil {
			wantRefusal(t, outbox.Full)(outbox.Transfer{}, err)
			break
		}
		if i%4 != 0 {
			_, err := s.Cancel(reference)
			must(t, err)
		}
	}
	s.restart()
	if used := disk.Used(); used < limit || used > 2*limit {
		t.Fatalf("its files take %d bytes, and the status is %+v", used, s.Status())
	}
}

func TestCancellingWhatTheSenderHoldsTakesLittleDisk(t *testing.T) {
	const cancellations = 50
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.awaitCheck()
	s.log.SetDown(true)
	s.putMany(9000)
	oldest, err := s.List(outbox.Waiting, api.ID{})
	must(t, err)
	var before int64
	for i, transfer := range oldest[:1+cancellations] {
		attempts := s.Status().Attempts.Refused
		waitFor(t, "an attempt", func() bool { return s.Status().Attempts.Refused > attempts || i%10 != 0 })
		_, err := s.Cancel(transfer.Reference)
		if must(t, err); i == 0 {
			before = disk.Used()
		}
	}
	if each := (disk.Used() - before) / cancellations; each > 20_000 {
		t.Errorf("each cancellation took %d bytes", each)
	}
}
