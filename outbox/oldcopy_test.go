package outbox_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// wantHeld fails unless a notice comes before what waits has been sent.
func (s *shop) wantHeld() {
	s.t.Helper()
	s.log.SetDown(false)
	if waitFor(s.t, "a verdict", func() bool { return s.Status().Forgot || s.Status().Waiting == 0 }); !s.Status().Forgot {
		s.t.Fatalf("there is no notice, and the log holds %q", s.log.Payloads())
	}
}

// stopAndCopy returns a copy of the stopped outbox's disk, and starts the outbox again.
func (s *shop) stopAndCopy(copyOf func() *memdisk.Disk) *memdisk.Disk {
	must(s.t, s.Close())
	defer s.open()
	return copyOf()
}

// expiredShop has committed "first", and has dropped its payload.
func expiredShop(t *testing.T, disk *memdisk.Disk) *shop {
	s := newShop(t, outbox.Config{Keep: time.Millisecond, CheckEvery: time.Millisecond}.On(disk))
	s.commit("first")
	waitFor(t, "the payload to go", func() bool { return s.Status().Bytes == int64(128+2*len("first")) })
	return s
}

func (s *shop) undoAll() {
	s.log.Restore(0)
	waitFor(s.t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
}

func TestACopyDoesNotRenewWhatARestoreUndid(t *testing.T) {
	t.Parallel()
	for name, copyOf := range copies {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			s := expiredShop(t, disk)
			s.undoAll()
			old := s.stopAndCopy(func() *memdisk.Disk { return copyOf(disk) })
			s.commit("first")
			s.log.HideLater()
			s.forgetAll()
			s.restartOn(old)
			s.put("first")
			s.await("first", outbox.TooOld)
		})
	}
}

func TestItsOwnTrimmedIDHidesNoSendOfASnapshotsOriginal(t *testing.T) {
	t.Parallel()
	undone := func(t *testing.T, disk *memdisk.Disk) *shop {
		s := expiredShop(t, disk)
		s.undoAll()
		s.commit("new")
		return s
	}
	for name, overtaken := range map[string]func(*testing.T, *memdisk.Disk) *shop{
		"undone": undone,
		"undone, and the later one pruned": func(t *testing.T, disk *memdisk.Disk) *shop {
			s := undone(t, disk)
			waitFor(t, "the prune", func() bool {
				_, err := s.Prune(t.Context(), outbox.Pruning{Before: time.Now()})
				must(t, err)
				return s.Status().Committed == 0
			})
			return s
		},
		"damaged": func(t *testing.T, disk *memdisk.Disk) *shop {
			s := newShop(t, outbox.Config{}.On(disk))
			s.log.SetDown(true)
			s.restart()
			s.put("first")
			must(t, s.Close())
			for name, data := range s.journals(disk) {
				must(t, twin.Replace(disk, name, bytes.ReplaceAll(data, []byte("first"), []byte("worst"))))
			}
			s.log.SetDown(false)
			s.open()
			s.await("first", outbox.Lost)
			s.commit("new")
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			s := overtaken(t, disk)
			old := s.stopAndCopy(disk.Clone)
			s.commit("first")
			s.log.HideLater()
			s.forgetAll()
			s.log.SetDown(true)
			s.restartOn(old)
			s.put("first", "next")
			s.log.SetDown(false)
			s.drain()
			if got := s.log.Payloads(); !slices.Equal(got, []string{"new", "first", "next"}) {
				t.Fatalf("the log holds %q", got)
			}
			s.await("first", outbox.TooOld)
		})
	}
}

func TestARestoreHidesNoOldCopy(t *testing.T) {
	disk := memdisk.New()
	s := expiredShop(t, disk)
	old := s.stopAndCopy(disk.Copy)
	s.undoAll()
	s.commit("later", "first")
	s.log.SetDown(true)
	s.restartOn(old)
	s.put("later")
	s.wantHeld()
}

func TestAnUnusedFolderBeneathAnotherPaysNothingTwice(t *testing.T) {
	beneath := memdisk.New()
	s := newShop(t, outbox.Config{}.On(beneath))
	must(t, s.Close())
	time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
	s.beside().commit("a")
	s.log.SetDown(true)
	s.open()
	s.put("a")
	s.wantHeld()
}

func TestAnotherWritersTrimmedIDMayHideASnapshotsBacklog(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("first")
	other := s.beside()
	s.log.SetDown(true)
	s.put("a")
	time.Sleep(2 * time.Millisecond)
	other.put("other")
	time.Sleep(2 * time.Millisecond)
	old := s.stopAndCopy(disk.Clone)
	s.log.SetDown(false)
	s.drain()
	other.drain()
	s.log.HideLater()
	s.forgetAll()
	s.restartOn(old)
	s.wantHeld()
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
}

func TestAnOldCopyCancelsItsRepeatsAfterATrimAndARestart(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("first")
	old := s.stopAndCopy(disk.Copy)
	s.commit("a")
	s.log.HideLater()
	s.log.SetDown(true)
	time.Sleep(2 * time.Millisecond)
	s.restartOn(old)
	s.put("a")
	s.restart()
	s.wantHeld()
	_, err := s.Cancel("a")
	must(t, err)
}

func TestAStartDoesNotAskAboutEachWriteOfAnotherWriter(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("first")
	must(t, s.Close())
	other := s.beside()
	other.putMany(300)
	other.drain()
	before := s.log.Searches.Load()
	s.open()
	if s.commit("next"); s.log.Searches.Load()-before > 5 {
		t.Errorf("it asked %d times", s.log.Searches.Load()-before)
	}
}

func TestAnOldCopyRenewsNothingThatItWouldNotCancel(t *testing.T) {
	t.Parallel()
	for name, copyOf := range copies {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("sale")
			old := s.stopAndCopy(func() *memdisk.Disk { return copyOf(disk) })
			s.log.Restore(0)
			s.restart()
			waitFor(t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
			s.drain()
			must(t, s.Close())
			s.beside().commit("other")
			s.log.HideLater()
			s.forgetAll()
			s.restartOn(old)
			waitFor(t, "the notice", func() bool { return s.Status().Forgot })
			if name == "of its disk" { // a copy of the files knows by itself
				wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
			}
			must(t, old.Remove("OUTDATED"))
			s.await("sale", outbox.TooOld)
		})
	}
}

func TestAnOldCopyPaysNothingTwiceThatWasRenewedInALogThatNoLongerBarsIt(t *testing.T) {
	for name, copyOf := range copies {
		for _, has := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with the transfer: ", has), func(t *testing.T) {
				disk := memdisk.New()
				s := newShop(t, outbox.Config{}.On(disk))
				s.commit("first")
				if s.log.SetDown(true); has {
					s.put("sale")
				}
				must(t, s.Close())
				old := copyOf(disk)
				s.forgetAll()
				s.log.SetDown(false)
				s.open()
				s.commit("sale")
				must(t, s.Close())
				s.log.Judge(nil)
				s.log.RestoreFrom(s.log.Copy())
				s.log.SetDown(true)
				s.restartOn(old)
				s.put("sale")
				s.log.SetDown(false)
				waitFor(t, "a verdict", func() bool { return s.Status().Forgot || s.Status().Waiting == 0 })
				if got := s.log.Payloads(); len(got) != 2 || s.Status().Forgot == has {
					t.Errorf("the log holds %q, and the status is %+v", got, s.Status())
				}
			})
		}
	}
}

func TestASnapshotFindsTheRenewalOfATransferThatItHadClaimed(t *testing.T) {
	disk, old := memdisk.New(), memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("first")
	s.log.SetDown(true)
	s.put("sale")
	waitFor(t, "an attempt", func() bool { return s.Status().Attempts.Refused > 0 })
	must(t, s.Still(func() { old = disk.Clone() }))
	s.forgetAll()
	s.log.SetDown(false)
	s.await("sale", outbox.Committed)
	s.restartOn(old)
	if s.drain(); s.Status().TooOld > 0 {
		t.Fatal("the transfer is too old under its first ID")
	}
	s.wantLog("first", "sale")
}

func TestAStartDoesNotSearchPastEachRecordThatHasOvertakenAnUnsentTransfer(t *testing.T) {
	for _, paid := range []bool{false, true} {
		t.Run(fmt.Sprint("paid since: ", paid), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{Unordered: true}.On(disk))
			s.putOversized("large")
			s.putMany(300)
			waitFor(t, "the rest", func() bool { return s.Status().Waiting == 1 })
			must(t, s.Close())
			old := disk.Clone()
			if paid {
				s.log.ProxyLimit.Store(0)
				s.open()
				s.drain()
				must(t, s.Close())
				s.log.ProxyLimit.Store(10_000)
			}
			s.log.RestoreFrom(s.log.Copy(), 1) // after which all that follows must be searched
			searches := s.log.Searches.Load()
			s.restartOn(old)
			s.awaitCheck()
			if searches = s.log.Searches.Load() - searches; searches > 10 {
				t.Errorf("it took %d searches", searches)
			}
			if _, err := s.Cancel("large"); client.HasReason(err, outbox.AlreadySent) != paid {
				t.Errorf("the cancellation ended in %v", err)
			}
		})
	}
}

func TestATrimBetweenASearchAndItsLookupsHidesNoPayment(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{Unordered: true}.On(disk))
	s.putOversized("large")
	s.putMany(3)
	waitFor(t, "the rest", func() bool { return s.Status().Waiting == 1 })
	must(t, s.Close())
	old := disk.Clone()
	s.log.ProxyLimit.Store(0)
	s.open()
	s.drain()
	must(t, s.Close())
	s.log.ProxyLimit.Store(10_000)
	s.log.RestoreFrom(s.log.Copy(), 1) // after which all that follows must be searched
	s.log.ForgetAtNextLookup()
	s.restartOn(old)
	s.awaitCheck()
	if transfer, err := s.Cancel("large"); !client.HasReason(err, outbox.AlreadySent) {
		t.Errorf("the cancellation of a paid transfer gave %s, %v", transfer.State, err)
	}
}

func TestAStartChecksTheUnsentTransfersBeyondOneThatHasOvertakenOthers(t *testing.T) {
	for _, trimmed := range []bool{false, true} {
		t.Run(fmt.Sprint("that one is trimmed: ", trimmed), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{Unordered: true}.On(disk))
			s.commit("first")
			s.putOversized("never paid")
			s.put("small")
			s.await("small", outbox.Committed)
			if trimmed {
				s.log.HideLater()
			}
			_, err := s.Put("paid later", make([]byte, 20_000))
			must(t, err)
			s.put("last")
			s.await("last", outbox.Committed)
			old := s.stopAndCopy(disk.Clone)
			s.awaitCheck()
			_, err = s.Cancel("never paid")
			must(t, err)
			s.log.ProxyLimit.Store(0)
			s.restart()
			s.drain()
			must(t, s.Close())
			s.log.ProxyLimit.Store(10_000)
			s.log.RestoreFrom(s.log.Copy(), 1) // after which all that follows must be searched
			s.restartOn(old)
			s.awaitCheck()
			wantRefusal(t, outbox.AlreadySent)(s.Cancel("paid later"))
		})
	}
}

func TestARestartUnderTheNoticeLetsNoCancelledRepeatThrough(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("first")
	old := s.stopAndCopy(disk.Clone)
	s.commit("sale")
	hide := func(reference string) {
		must(t, s.Close())
		time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
		s.beside().commit(reference)
		s.log.HideLater()
	}
	hide("other")
	s.log.SetDown(true)
	s.restartOn(old)
	s.put("sale")
	s.wantHeld()
	hide("another")
	s.open()
	waitFor(t, "the second notice", func() bool {
		text, err := twin.ReadOne(old, "OUTDATED")
		return err == nil && bytes.Count(text, []byte("\n")) == 2
	})
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
	must(t, old.Remove("OUTDATED"))
	s.await("sale", outbox.TooOld)
}

func TestARepeatFromAnUncheckedStartIsNotSentOnceItIsCancelled(t *testing.T) {
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("before the notice: ", early), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("first")
			old := s.stopAndCopy(disk.Clone)
			s.commit("sale")
			must(t, s.Close())
			time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
			s.beside().commit("other")
			s.log.HideLater()
			s.log.SetDown(true)
			s.restartOn(old)
			s.put("sale", "new")
			s.restart()
			if early {
				wantRefusal(t, outbox.Unconfirmed)(s.Cancel("sale"))
			}
			if s.wantHeld(); early {
				s.await("sale", outbox.TooOld)
			}
			wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
			must(t, old.Remove("OUTDATED"))
			s.drain()
			if got := s.log.Payloads(); !slices.Equal(got, []string{"first", "sale", "other", "new"}) {
				t.Fatalf("the log holds %q", got)
			}
			s.await("sale", outbox.TooOld)
		})
	}
}
