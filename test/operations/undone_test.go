//go:build extras

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// history is the writes of a log in their order. Unlike a ledger's, their IDs can be forgotten.
// A trimmed one that no gateway will retry is nil.
type history []*client.Entry

// extend commits about count more writes, each with an ID from newID.
func (s *site) extend(h history, count int, newID func() api.ID) history {
	s.t.Helper()
	g := s.gateway(s.key)
	for range count / batchWrites {
		var entries []*client.Entry
		for range batchWrites {
			entries = append(entries, &client.Entry{ID: newID(), Payload: randomBytes(payloadBytes), NeverSent: true})
		}
		s.must(g.Write(s.context(), entries...))
		h = append(h, entries...)
	}
	slices.SortFunc(h, func(a, b *client.Entry) int { return int(a.Result.Position) - int(b.Result.Position) })
	return h
}

// startAgain starts a sole validator in a new epoch, and returns what that says is unchanged.
func (s *site) startAgain() (kept uint64) {
	s.t.Helper()
	s.weir("verify", s.DataDir(0))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	kept, _ = s.status(0).KeptSince(1)
	return kept
}

// resend sends each write again, as a program that has forgotten the answers would.
func (s *site) resend(h history) (again history) {
	s.t.Helper()
	for _, e := range h {
		if e != nil {
			again = append(again, &client.Entry{ID: e.ID, Payload: e.Payload})
		}
	}
	if err := s.gateway(s.key).Write(s.context(), again...); !client.HasReason(err, api.TooOld) {
		s.must(err)
	}
	return again
}

// checkEpoch holds a new epoch to its word: a reader can go back to kept, no record through that has changed, none
// of those commits again or is told that it never did, and each later one can be sent again. It returns how many cannot.
func (s *site) checkEpoch(h history, kept uint64) (barred int) {
	s.t.Helper()
	status, c := s.status(0), s.client()
	c.AcceptEpoch(status.Epoch)
	if status.FirstPosition > kept+1 {
		s.t.Fatalf("readers must go back to position %d, and the log starts at %d", kept+1, status.FirstPosition)
	}
	for from := status.FirstPosition; from <= kept; {
		page, err := c.Read(s.context(), client.Query{From: from, Epoch: status.Epoch, Limit: api.MaxPageRecords})
		s.must(err)
		for _, r := range page.Records {
			if r.Position <= kept && (r.ID != h[r.Position-1].ID || !bytes.Equal(r.Payload, h[r.Position-1].Payload)) {
				s.t.Fatalf("position %d has changed, though all through %d is said to be kept", r.Position, kept)
			}
		}
		from = page.Next
	}
	answers := s.resend(h)
	for i := range h {
		if h[i] == nil {
			continue
		}
		e := answers[0]
		was, tooOld := uint64(i+1), e.Result.Reason == api.TooOld
		answers = answers[1:]
		switch {
		case was > kept && tooOld:
			barred++
		case was > kept && e.Committed() && e.Result.Position > kept:
		case was <= kept && e.Committed() && e.Result.Position == was:
		case was < status.FirstPosition && tooOld && e.InDoubt && e.Result.Position >= was:
		default:
			s.t.Fatalf("all through position %d is kept, and the retry of %d got %+v", kept, was, e.Result)
		}
	}
	return barred
}

// checkAllKept is checkEpoch for one that must keep all through a position, and bar nothing.
func (s *site) checkAllKept(h history, want uint64) {
	s.t.Helper()
	kept := s.startAgain()
	if barred := s.checkEpoch(h, kept); kept != want || barred > 0 {
		s.t.Fatalf("the epoch keeps all through position %d, not %d, and %d undone writes cannot be sent again", kept, want, barred)
	}
}

func TestARecoveryCallsOnlyCommittedRecordsUnchanged(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(200)
	s.must(s.Stop(s.context(), 0))
	// As a deposed leader's is, or that of a joiner whose checkpoint came from a peer.
	var committed uint64
	s.withEntry(s.DataDir(0), 110, func(log *logstore.Log, stored logstore.State, index uint64) error {
		mark, err := log.MarkAt(index)
		s.must(err)
		committed, stored.Commit = mark.Position, index
		return log.Append(nil, stored)
	})
	founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
	interrupt(t, s.onDiskInMemory(s.DataDir(0)), func(d *memdisk.Disk) error {
		recovery, err := folder.PlanRecovery(t.Context(), d, folder.RecoveryOptions{Founder: founder}, new(folder.Progress))
		if err != nil {
			return err
		}
		return recovery.Carry(t.Context())
	}, func(*memdisk.Disk) error { return nil }, func(d *memdisk.Disk) error {
		f, err := folder.Inspect(d)
		if err != nil {
			return err
		}
		if first := f.Snapshot.Checkpoint.Cluster.Recoveries[0]; first.KeptThrough != committed || f.Log.Last().Position != 200 {
			t.Errorf("of 200 records %d were committed, and the recovery has %d and says %v", committed, f.Log.Last().Position, first)
		}
		return f.Close()
	})
	s.refused(fmt.Sprintf("after position %d may be lost", committed), "recover", "--config", s.ConfigPath(0))
}

func TestARecoveryThatWouldBarUndoneWritesIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	h := s.extend(nil, 600, client.NewID)
	s.trim(400, 0)
	s.must(s.Stop(s.context(), 0))
	joiner := s.copyOf(s.DataDir(0))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	s.extend(h, 600, client.NewID)
	s.trim(1000, 0)
	// A joiner has the newest state, and tombstones with the newest limits, before it has the log.
	dir := filepath.Join(t.TempDir(), "backup")
	s.backUpAsOld(dir, false)
	s.wiped()
	s.must(os.MkdirAll(s.DataDir(0), 0o700))
	s.copyOver(joiner, s.DataDir(0))
	for _, path := range s.files(dir, "state-*") {
		s.must(os.Rename(path, filepath.Join(s.DataDir(0), filepath.Base(path))))
	}
	s.withEntry(s.DataDir(0), 600, func(log *logstore.Log, stored logstore.State, _ uint64) (err error) {
		stored.Local, err = (&wire.Local{Name: "v1", RaftId: 1}).Encode() // and a Raft ID that is not listed yet
		s.must(err)
		return log.Append(nil, stored)
	})
	recovery := []string{"recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage"}
	s.refused("could not be sent again", recovery...)
	if output := s.weir(append(recovery, "--accept-too-old")...); !strings.Contains(output, " may get too_old") {
		t.Fatalf("the recovery does not name the writes:\n%s", output)
	}
	s.checkEpoch(h, s.startAgain())
}

func TestARestoreOfACutUploadTakesUndoneWritesAgain(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	var h history
	round := func() {
		h = s.extend(h, 400, client.NewID)
		s.backUp(dir)
		s.trim(uint64(len(h)-100), 0)
		s.backUp(dir)
	}
	round()
	archive, uploaded := s.copyOf(dir), uint64(len(h))
	for oldest := s.files(dir, "ids-tombstone-*")[0]; slices.Contains(s.files(dir, "ids-tombstone-*"), oldest); round() {
		if len(h) > 20_000 {
			t.Fatal("the backup never merges its tombstones")
		}
	}
	for _, path := range s.files(dir, "ids-*") {
		s.must(os.Rename(path, filepath.Join(archive, filepath.Base(path))))
	}
	s.weir("restore", archive, "--config", s.wiped())
	s.checkAllKept(h, uploaded)
}

func TestARestoreKeepsNoTombstoneOfAnotherAttempt(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	h := s.extend(nil, 600, client.NewID)
	s.backUp(dir)
	s.trim(400, 0)
	s.backUp(dir)
	backed, first := s.onDiskInMemory(dir), memdisk.New()
	restore := func(into *memdisk.Disk, allHistory bool) error {
		founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
		_, err := folder.Restore(t.Context(), backed, into, folder.RestoreOptions{Founder: founder, AllHistory: allHistory}, new(folder.Progress))
		return err
	}
	s.must(restore(first, false))
	restored := memdisk.New()
	restored.CrashAt(first.Changes() - 1) // as it removes its label
	if restore(restored, false) == nil {
		t.Fatal("the restore was not interrupted")
	}
	restored.Restart()
	s.must(restore(restored, true))
	names, err := restored.List()
	s.must(err)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "ids-tombstone") }) {
		t.Errorf("the whole history is restored, and some of its IDs are forgotten: %v", names)
	}

	// A folder that is in that state passes neither a check nor a vouch.
	s.weir("restore", dir, "--config", s.wiped(), "--all-history")
	s.checkAllKept(h, 600)
	s.must(s.Stop(s.context(), 0))
	for _, path := range s.files(dir, "ids-tombstone-*") {
		s.must(os.Rename(path, filepath.Join(s.DataDir(0), filepath.Base(path))))
	}
	s.refused("has forgotten IDs through", "verify", s.DataDir(0))
	s.move(0)
	s.refused("has forgotten IDs through", "vouch", "--config", s.ConfigPath(0), "--yes")
}

func TestASalvageUndoesNoTrimmedRecord(t *testing.T) {
	t.Parallel()
	for _, remember := range []string{"0", "forever"} {
		t.Run(remember, func(t *testing.T) {
			inEachFormat(t, func(t *testing.T, s *site, whole string) {
				s.weir("retention", "--remember-ids", remember, "--yes")
				var h history
				for range 5 {
					h = s.extend(h, 200, client.NewID)
					s.backUp(whole)
				}
				s.trim(800, 0)
				s.backUp(whole)

				lacksAFile := s.copyOf(whole)
				s.must(os.Remove(s.recordFiles(lacksAFile)[1]))
				pruned := s.copyOf(whole)
				s.backUp(pruned, "--prune")

				s.weir("restore", lacksAFile, "--config", s.wiped(), "--salvage")
				s.checkAllKept(h, 1000)

				for i := range s.idFiles(pruned) {
					harmed := s.copyOf(pruned)
					s.must(flipBit(s.idFiles(harmed)[i], 10))
					s.refused("--salvage", "restore", harmed, "--config", s.wiped())
					if output := s.weir("restore", harmed, "--config", s.wiped(), "--salvage"); !lostIDsLine.MatchString(output) {
						t.Fatalf("the salvage does not name the IDs that are lost:\n%s", output)
					}
					s.checkAllKept(h, 1000)
				}
			})
		})
	}
}

func TestARecoveryDropsNothingUnasked(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	h := s.extend(nil, 200, client.NewID) // which fills the first file, before an age can close it at any moment
	s.weir("retention", "--max-age", "30d", "--remember-ids", "forever", "--yes")
	h = s.extend(h, 1000, client.NewID)
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if sealed, _ := filepath.Glob(filepath.Join(s.DataDir(0), "ids-sealed-*")); len(sealed) > 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("no ID was sealed ahead")
		}
	}
	s.must(s.Stop(s.context(), 0))
	file, err := os.OpenFile(s.files(s.DataDir(0), "log-segment-*")[1], os.O_WRONLY, 0)
	s.must(err)
	_, err = file.Write(make([]byte, 512))
	s.must(errors.Join(err, file.Close()))

	recovery := []string{"recover", "--config", s.ConfigPath(0), "--yes"}
	s.refused("--drop-from-damage", recovery...)
	s.withEntry(s.DataDir(0), 1, func(log *logstore.Log, stored logstore.State, _ uint64) error { // as a start does
		s.must(log.Append(nil, stored))
		s.must(log.Sync())
		return log.ClearSuspect()
	})
	s.refused("log-aside-", recovery...)
	s.weir(append(recovery, "--drop-from-damage")...)
	kept := s.startAgain()
	if barred := s.checkEpoch(h, kept); barred > 0 || kept == 0 || kept > 200 {
		t.Fatalf("the recovery kept all through position %d, and bars %d writes", kept, barred)
	}
}

func TestARecoveryKeepsWhatItsValidatorCouldRead(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: clustertest.Start(t, cluster.Options{Validators: 1, Lab: true, SegmentBytes: 1 << 20}), t: t, key: seededKey("shop", 1)}
	s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	h := s.extend(nil, 1200, client.NewID) // which is past the file's first waypoint
	s.must(s.Stop(s.context(), 0))
	s.spoilStateFrame(s.DataDir(0), 100)
	s.weir("recover", "--config", s.ConfigPath(0), "--yes")
	s.checkAllKept(h, 1200)
}

func TestARecoveryUndoesNoTrimmedRecord(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("retention", "--remember-ids", "forever", "--yes")
	s.extend(nil, 100, client.NewID)
	s.weir("trim", "--through", "100", "--yes")
	for deadline := time.Now().Add(patience); ; s.must(s.Restart(0)) {
		time.Sleep(6 * time.Second) // a checkpoint follows a command within five
		s.must(s.Stop(s.context(), 0))
		f, err := folder.Inspect(s.onDiskInMemory(s.DataDir(0)))
		s.must(err)
		trimmed := f.Snapshot.Checkpoint.GetCluster().GetTrim().GetPosition()
		s.must(f.Close())
		if sealed, _ := filepath.Glob(filepath.Join(s.DataDir(0), "ids-sealed-*")); len(sealed) > 0 && trimmed == 100 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the trim and its IDs were not saved")
		}
	}
	for _, path := range s.files(s.DataDir(0), "log-segment-*") {
		s.must(os.Remove(path))
	}
	s.refused("trimmed through", "recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage")
}
