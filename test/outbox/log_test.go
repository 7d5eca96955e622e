//go:build extras && linux

package outbox

import (
	"fmt"
	"os/exec"
	"slices"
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
	status, err := s.cluster.Status(s.context(), 0)
	must(s.t, err)
	if s.epoch != status.Epoch && len(status.Recoveries) > 0 {
		r := status.Recoveries[slices.IndexFunc(status.Recoveries, func(r api.Recovery) bool { return r.Epoch == status.Epoch })]
		s.logs[r.Epoch] = slices.Clone(s.logs[r.FromEpoch][:r.KeptThrough])
	}
	s.epoch = status.Epoch
	reader, err := client.New(client.Config{Endpoints: s.cluster.URLs(), Token: s.cluster.Token(), Epoch: s.epoch, Timeout: patience})
	must(s.t, err)
	defer reader.Close()
	for end := ^uint64(0); uint64(len(s.logs[s.epoch])) < end; {
		page, err := reader.Read(s.context(), client.Query{From: uint64(len(s.logs[s.epoch]) + 1)})
		must(s.t, err)
		for _, r := range page.Records {
			s.logs[s.epoch] = append(s.logs[s.epoch], s.entryOf(r))
		}
		end = min(end, page.Last)
	}
}

func (s *site) backup() string { return fmt.Sprint(s.dir, "/backup-", s.backups) }

func (s *site) backUp() { s.run("backup", s.backup(), "--rely", "--profile", s.cluster.ProfilePath()) }

// trim moves the horizon to the end of the log, perhaps past writes of which the outbox has had no word.
func (s *site) trim() {
	s.proxy.mute.Store(s.coin())
	defer s.proxy.mute.Store(false)
	s.linger()
	s.readLog()
	s.backUp()
	if through := len(s.logs[s.epoch]); through > 0 {
		allow(&s.mayAge)
		s.run("trim", "--through", fmt.Sprint(through), "--yes", "--profile", s.cluster.ProfilePath())
	}
	s.linger()
}

// restore goes back to the backup that retention follows, and sometimes to the same one again.
func (s *site) restore(keepsPayloads bool) {
	for again := true; again; {
		s.proxy.mute.Store(true) // so that the copy holds all that the outbox has heard of
		s.readLog()
		must(s.t, s.cluster.Wipe(0, 1, 2))
		s.proxy.mute.Store(false)
		s.run("restore", s.backup(), "--config", s.cluster.ConfigPath(0))
		must(s.t, s.cluster.Restart(0, 1, 2))
		s.readLog()
		if again = s.random.IntN(3) == 0; again {
			if !keepsPayloads {
				allow(&s.mayLose)
			}
			s.linger()
		}
	}
	s.backups++
	s.backUp()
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
