//go:build extras

package operations

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/outbox"
)

// shop is an outbox, and a reader that follows the runbook.
type shop struct {
	*site
	box    *outbox.Outbox
	sales  int
	reader *client.Client
	// read is the payloads that the reader has applied, from position 1.
	read   []string
	cursor api.Cursor
}

// saleNamed dates each sale after the last, since one seed's log forgets IDs as soon as it trims.
func saleNamed(sale int) outbox.Name {
	return outbox.Name{Reference: fmt.Sprint("sale-", sale), Created: testsBegan.Add(time.Duration(sale) * time.Millisecond)}
}

func (s *shop) sell(count int) {
	s.t.Helper()
	for range count {
		s.sales++
		reference := fmt.Sprint("sale-", s.sales)
		_, err := s.box.Put(saleNamed(s.sales), append([]byte(reference+" "), randomBytes(1000)...))
		s.must(err)
		_, err = s.box.Wait(s.context(), saleNamed(s.sales))
		s.must(err)
	}
	s.settle()
}

// settle waits for the outbox, and lets the reader catch up. That must then have each sale once.
func (s *shop) settle() {
	s.t.Helper()
	epoch := s.status(0).Epoch
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if status := s.box.Status(); status.Epoch == epoch && status.Committed == int64(s.sales) {
			break
		} else if time.Now().After(deadline) {
			s.t.Fatalf("of %d sales in epoch %d, the outbox says %+v", s.sales, epoch, status)
		}
	}
	for ctx := s.context(); ; {
		page, err := s.reader.Read(ctx, client.Query{Cursor: s.cursor})
		if lost, ok := errors.AsType[*client.EpochError](err); ok {
			s.read, s.cursor = s.read[:lost.Resume.Position], lost.Resume
			continue
		}
		if s.must(err); len(page.Records) == 0 {
			break
		}
		for _, r := range page.Records {
			s.read, s.cursor = append(s.read, string(r.Payload)), r.Cursor
		}
	}
	seen := map[string]int{}
	for _, payload := range s.read {
		reference, _, _ := strings.Cut(payload, " ")
		seen[reference]++
	}
	for sale := 1; sale <= s.sales; sale++ {
		reference := fmt.Sprint("sale-", sale)
		transfer, err := s.box.Get(saleNamed(sale))
		if s.must(err); seen[reference] != 1 || int(transfer.Position) > len(s.read) || !strings.HasPrefix(s.read[transfer.Position-1], reference+" ") {
			s.t.Fatalf("the reader has %s %d times, and the outbox says %+v", reference, seen[reference], transfer)
		}
	}
}

// keepFolder returns a copy of the validator's folder, and leaves it stopped.
func (s *shop) keepFolder() string {
	s.t.Helper()
	s.must(s.Stop(s.context(), 0))
	return s.copyOf(s.DataDir(0))
}

func (s *shop) putBack(folder string) {
	s.t.Helper()
	s.wiped()
	s.must(os.CopyFS(s.DataDir(0), os.DirFS(folder)))
	s.must(s.Reboot(0)) // or the marker would show that the folder has gone back
}

func (s *shop) resume() {
	s.t.Helper()
	s.must(s.Restart(0))
	s.awaitVoters(0)
}

// deposedFolder ends in another gateway's writes, whose positions the log then gives out again.
func (s *shop) deposedFolder(other client.Key) string {
	s.t.Helper()
	before, last := s.keepFolder(), uint64(len(s.read))
	s.resume()
	for range 5 {
		s.must(s.gateway(other).Write(s.context(), &client.Entry{Payload: []byte("never acknowledged")}))
	}
	deposed := s.keepFolder()
	s.withEntry(deposed, last, func(log *logstore.Log, stored logstore.State, index uint64) error {
		stored.Commit = index
		return log.Append(nil, stored)
	})
	s.putBack(before)
	s.weir("vouch", "--config", s.ConfigPath(0), "--yes")
	s.resume()
	s.keepFolder() // so that the positions are given out again in a later term
	s.resume()
	return deposed
}

// Each seed takes one log through every kind of new epoch, in an order of its own.
func TestAnOutboxAndAReaderComeThroughEveryKindOfEpoch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, other := rand.New(rand.NewPCG(seed, 0)), seededKey("other", 1)
			s := &shop{site: start(t, cluster.Options{Validators: 1, TrustOwnDisk: true, OutboxTurn: 200 * time.Millisecond})}
			s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: other.Gateway, PublicKey: other.PublicKey()}}))
			s.weir("retention", "--remember-ids", []string{"0", "forever"}[seed%2], "--only-backed-up=false", "--yes")
			cfg := outbox.Config{Dir: t.TempDir(), Cluster: s.config(), Key: s.key, CheckEvery: 100 * time.Millisecond, Log: slog.New(slog.DiscardHandler)}
			err := outbox.Create(cfg.Dir)
			s.must(err)
			s.box, err = outbox.Open(cfg)
			s.must(err)
			defer s.box.Close()
			s.reader = s.client()

			for _, kind := range random.Perm(7) {
				s.sell(20 + random.IntN(20))
				s.weir("trim", "--through", fmt.Sprint(len(s.read)-random.IntN(10)), "--yes")
				s.sell(20)
				s.disaster(kind, uint64(len(s.read)-random.IntN(15)), other, random.IntN(2) == 0)
				s.weir("verify", s.DataDir(0))
				s.resume()
				s.settle()
			}
		})
	}
}

// disaster loses the latest sales, and for some of its kinds the one at a position too. It begins an epoch.
func (s *shop) disaster(kind int, position uint64, other client.Key, interrupted bool) {
	s.t.Helper()
	const whole, damagedBackup, lagging, damagedFolder, deposed, cutBackup, cutFolder = 0, 1, 2, 3, 4, 5, 6
	kept, command := filepath.Join(s.t.TempDir(), "backup"), []string{"recover", "--yes"}
	switch kind {
	case whole, damagedBackup, cutBackup:
		s.backUp(kept, "--rely")
		command = []string{"restore", kept}
	case lagging, damagedFolder, cutFolder:
		kept = s.keepFolder()
		s.resume()
	case deposed:
		kept = s.deposedFolder(other)
	}
	s.sell(10)
	switch kind {
	case damagedBackup:
		s.damageBackup(kept, position)
		command = append(command, "--salvage")
	case damagedFolder:
		s.damage(kept, position)
		command = append(command, "--drop-from-damage")
	case cutBackup:
		s.cutBackupAt(kept, position)
		command = append(command, "--salvage")
	case cutFolder:
		s.cutAt(kept, position)
		command = append(command, "--drop-from-damage")
	}
	if s.wiped(); command[0] == "recover" {
		s.putBack(kept)
	}
	command = append(command, "--config", s.ConfigPath(0))
	if !interrupted || s.killMidway(command) {
		s.weir(command...)
	}
}

// cutAt ends a folder's log in the midst of the entry with a position.
func (s *site) cutAt(dir string, position uint64) {
	s.t.Helper()
	var entry logstore.Extent
	s.withEntry(dir, position, func(log *logstore.Log, _ logstore.State, index uint64) (err error) {
		entry, err = log.Locate(index)
		return err
	})
	s.must(os.Truncate(filepath.Join(dir, entry.File), entry.Offset+entry.Bytes/2))
	for _, path := range s.files(dir, "log-segment-*") {
		if filepath.Base(path) > entry.File {
			s.must(os.Remove(path))
		}
	}
}

func (s *site) cutBackupAt(dir string, position uint64) {
	s.t.Helper()
	cut, end, _ := s.locateInBackup(dir, position)
	s.must(os.Truncate(cut, end-1))
	for _, path := range s.recordFiles(dir) {
		if path > cut {
			s.must(os.Remove(path))
		}
	}
}

// killMidway kills a command once it has labelled the data folder, and reports whether it had work left.
func (s *site) killMidway(command []string) (unfinished bool) {
	s.t.Helper()
	labelled := func() bool {
		_, err := os.Stat(filepath.Join(s.DataDir(0), "folder-label"))
		return err == nil
	}
	cmd, ended := exec.CommandContext(s.context(), clustertest.Binary(s.t), command...), make(chan error, 1)
	cmd.Stderr = s.t.Output()
	s.must(cmd.Start())
	go func() { ended <- cmd.Wait() }()
	for !labelled() {
		select {
		case err := <-ended:
			s.must(err)
			return false
		case <-time.After(200 * time.Microsecond):
		}
	}
	_ = cmd.Process.Kill() // it may just have ended
	return <-ended != nil && labelled()
}
