//go:build extras && linux

package outbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func (s *site) run(args ...string) {
	s.t.Helper()
	if output, err := exec.CommandContext(s.context(), s.weir, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("weir %v: %v\n%s", args, err, output)
	}
}

// readLog brings the record's copy of the log up to date.
func (s *site) readLog() {
	must(s.t, s.cluster.WaitReady(s.context()))
	asked := time.Now()
	status, err := s.cluster.Status(s.context(), 0)
	must(s.t, err)
	if s.epoch != status.Epoch && len(status.Recoveries) > 0 {
		r := status.Recoveries[slices.IndexFunc(status.Recoveries, func(r api.Recovery) bool { return r.Epoch == status.Epoch })]
		s.logs[r.Epoch] = slices.Clone(s.logs[r.FromEpoch][:r.KeptThrough])
		s.restores = append(s.restores, restore{s.epoch, r.Epoch, r.KeptThrough, s.epochSeen})
	}
	s.epoch, s.epochSeen, s.salvaged[status.Epoch] = status.Epoch, asked, s.hasSalvaged
	reader, err := client.New(client.Config{LogID: s.cluster.LogID(), Endpoints: s.cluster.URLs(), Token: s.cluster.Token(), Epoch: s.epoch, Timeout: patience})
	must(s.t, err)
	defer reader.Close()
	for end := ^uint64(0); uint64(len(s.logs[s.epoch])) < end; {
		page, err := reader.Read(s.context(), client.Query{From: uint64(len(s.logs[s.epoch]) + 1), Epoch: s.epoch})
		must(s.t, err)
		for _, r := range page.Records {
			s.logs[s.epoch] = append(s.logs[s.epoch], s.entryOf(r))
		}
		end = min(end, page.Last)
	}
}

func (s *site) backup() string { return fmt.Sprint(s.dir, "/backup-", s.backups) }

func (s *site) backUp() { s.run("backup", s.backup(), "--rely", "--profile", s.cluster.ProfilePath()) }

// trim drops every record. It may pass writes of which the outbox has
// had no word, or a second writer's ID that is later than those which wait.
func (s *site) trim() {
	s.proxy.mute.Store(s.coin())
	defer s.proxy.mute.Store(false)
	if s.linger(); s.coin() {
		s.t.Log("  with a second writer, during an outage")
		s.proxy.close()
		defer s.proxy.listen()
		s.linger()
		s.run("write", secondWriter, "--id", client.NewID().String(), "--key", s.dir+"/key", "--profile", s.cluster.ProfilePath())
	}
	s.readLog()
	s.backUp()
	if through := len(s.logs[s.epoch]); through > 0 {
		s.run("trim", "--through", fmt.Sprint(through), "--yes", "--profile", s.cluster.ProfilePath())
	}
	s.linger()
}

// restore goes back to the backup that retention follows, and sometimes to the same one again.
func (s *site) restore() {
	args := s.cluster.KeepingRights("restore", s.backup(), "--config", s.cluster.ConfigPath(0))
	if s.suspendsKeys {
		args = append(args, "--confirm-keys=false")
	}
	var flip func() // a bit of the backup, if this is a salvage
	if files, _ := filepath.Glob(s.backup() + "/records/*/*/*/*"); s.coin() && len(files) > 0 {
		data, err := os.ReadFile(files[len(files)-1])
		if must(s.t, err); len(data) > 16<<10 { // so that the bit is in a merchant's record
			flip = func() {
				data[len(data)/2] ^= 4
				must(s.t, os.WriteFile(files[len(files)-1], data, 0o600))
			}
			flip()
		}
	}
	for again := true; again; {
		s.proxy.mute.Store(true) // so that the copy holds all that the outbox has heard of
		s.readLog()
		must(s.t, s.cluster.Wipe(0, 1, 2))
		s.proxy.mute.Store(false)
		if flip != nil && !s.salvage(args) {
			flip() // as if from another copy of the backup
			flip = nil
			must(s.t, s.cluster.Wipe(0, 1, 2))
		}
		if flip == nil {
			s.run(args...)
		}
		must(s.t, s.cluster.Restart(0, 1, 2))
		if s.readLog(); s.suspendsKeys {
			s.linger()
			s.run("gateway", "confirm", "--yes", "--profile", s.cluster.ProfilePath())
		}
		if again = s.random.IntN(3) == 0; again {
			s.mayOutlivePayloads()
			s.linger()
		}
	}
	s.backups++
	s.backUp()
}

// salvage reports false if it is refused because it would lose IDs whose retries could then commit twice.
func (s *site) salvage(args []string) bool {
	output, err := exec.CommandContext(s.context(), s.weir, append(args, "--salvage")...).CombinedOutput()
	if err != nil && strings.Contains(string(output), "--accept-doubles") {
		s.t.Log("  a salvage is refused")
		return false
	} else if err != nil {
		s.t.Fatalf("weir %v: %v\n%s", args, err, output)
	}
	s.t.Log("  with a salvage")
	s.hasSalvaged = true
	s.mayOutlivePayloads()
	return true
}

func (s *site) mayOutlivePayloads() {
	if !s.keepsPayloads {
		allow(&s.mayLose)
	}
}

// amidKills kills the outbox again and again while a fault plays, half of the time.
func (s *site) amidKills(strike func()) func() {
	return func() {
		ctx, stop := context.WithCancel(s.t.Context())
		var killing sync.WaitGroup
		defer killing.Wait()
		defer stop()
		if s.coin() {
			s.t.Log("  amid kills")
			killing.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(rand.N(700 * time.Millisecond)) {
					s.whileDown(true, func() {})
				}
			})
		}
		strike()
		s.linger()
	}
}

func (s *site) killValidators() {
	victims := s.random.Perm(3)[:1+s.random.IntN(3)]
	must(s.t, s.cluster.Kill(victims...))
	s.linger()
	must(s.t, s.cluster.Restart(victims...))
	must(s.t, s.cluster.WaitReady(s.context()))
}

func allow(from *time.Time) {
	if from.IsZero() {
		*from = time.Now()
	}
}
