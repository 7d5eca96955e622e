//go:build extras

package kafka

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// group is named after its client. All its members append to the same two files.
type group struct {
	*site
	name, login     string
	records, errors *os.File
	members         []*member
	// lines counts those of records that have been checked. offsets and seen have each one's two parts.
	lines   int
	offsets map[string]string
	seen    map[string]bool
}

// member is restarted whenever it exits, as a service would be.
type member struct {
	process atomic.Pointer[os.Process]
	kill    func()
}

func (s *site) newGroup(name string) *group {
	create := func(name string) *os.File {
		f, err := os.OpenFile(filepath.Join(s.t.TempDir(), name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		must(s.t, err)
		s.t.Cleanup(func() { f.Close() })
		return f
	}
	g := &group{site: s, name: name, login: "weir", records: create("records"), errors: create("errors"), offsets: map[string]string{}, seen: map[string]bool{}}
	s.t.Cleanup(func() {
		if text := g.read(g.errors); s.t.Failed() {
			s.t.Logf("%s last said:\n%s", name, text[max(0, len(text)-2000):])
		}
	})
	return g
}

func (g *group) read(f *os.File) string {
	text, err := os.ReadFile(f.Name())
	must(g.t, err)
	return string(text)
}

func (g *group) addMember() {
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	m := &member{kill: func() { cancel(); running.Wait() }}
	_, ca := g.TLS()
	login := g.login
	running.Go(func() {
		for again := true; again; again = pause.For(ctx, time.Second) {
			cmd := exec.CommandContext(ctx, "sh", "-c", "exec "+commands[g.name])
			cmd.Env = append(os.Environ(), "SELF="+os.Args[0], "GROUP="+g.name, "BROKERS="+strings.Join(g.brokers, ","), "CA="+ca, "LOGIN="+login, "TOKEN="+g.token)
			if cmd.Stdout, cmd.Stderr = g.records, g.errors; cmd.Start() == nil {
				m.process.Store(cmd.Process)
				fmt.Fprintln(g.errors, "a member has ended:", cmd.Wait())
			}
		}
	})
	g.t.Cleanup(m.kill)
	g.members = append(g.members, m)
}

func (g *group) killOldest() {
	g.members[0].kill()
	g.members = g.members[1:]
}

// setEpoch restarts the members.
func (g *group) setEpoch(epoch uint64) {
	count := len(g.members)
	for range count {
		g.killOldest()
	}
	g.forgetErrors()
	g.login = fmt.Sprint("epoch:", epoch)
	for range count {
		g.addMember()
	}
}

// check takes in the new lines. A record may come again, but never before an earlier one of its gateway has come.
func (g *group) check() {
	g.t.Helper()
	lines := strings.Split(g.read(g.records), "\n")
	for ; g.lines < len(lines)-1; g.lines++ {
		offset, record, _ := strings.Cut(lines[g.lines], " ")
		if other, used := g.offsets[offset]; used && other != record {
			g.t.Fatalf("%s got both %q and %q at offset %s", g.name, other, record, offset)
		} else if g.offsets[offset] = record; g.seen[record] {
			continue
		}
		at := slices.Index(g.log, record)
		if at < 0 {
			g.t.Fatalf("%s got %q, which the log does not hold", g.name, record)
		}
		for _, earlier := range g.log[:at] {
			if !g.seen[earlier] && strings.Fields(earlier)[0] == strings.Fields(record)[0] {
				g.t.Fatalf("%s got %q before %q", g.name, record, earlier)
			}
		}
		g.seen[record] = true
	}
}

func (g *group) awaitRecords() {
	g.t.Helper()
	waitFor(g.t, func() string {
		g.check()
		if at := slices.IndexFunc(g.log, func(record string) bool { return !g.seen[record] }); at >= 0 {
			return fmt.Sprintf("%s has not got position %d, %q", g.name, at+1, g.log[at])
		}
		return ""
	})
}

// awaitCommits needs the quiet shards to reach the log's end too.
func (g *group) awaitCommits() {
	g.t.Helper()
	g.awaitRecords()
	waitFor(g.t, func() string {
		if found, err := g.weir.Consumers(g.t.Context(), g.name); err != nil || found[0].Lag > 0 {
			return fmt.Sprintf("%s has not committed everything: %+v, %v", g.name, found, err)
		}
		return ""
	})
}

func (g *group) forgetErrors() { must(g.t, g.errors.Truncate(0)) }

// awaitRefusal also checks that the group has got nothing after a position.
func (g *group) awaitRefusal(position int) {
	g.t.Helper()
	waitFor(g.t, func() string {
		if text := strings.ToLower(g.read(g.errors)); !slices.ContainsFunc([]string{"group authorization failed", "groupauthorizationfailed", "access this group"},
			func(refusal string) bool { return strings.Contains(text, refusal) }) {
			return g.name + " has reported no error"
		}
		return ""
	})
	if g.check(); slices.ContainsFunc(g.log[position:], func(record string) bool { return g.seen[record] }) {
		g.t.Fatalf("%s has read on after position %d", g.name, position)
	}
}

func TestGroupsMissNothingThroughKillsTrimsAndRestores(t *testing.T) {
	t.Parallel()
	s, backup, began := newSite(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup"), time.Now()
	var groups []*group
	for name := range commands {
		groups = append(groups, s.newGroup(name))
	}
	each := func(steps ...func(*group)) {
		t.Helper()
		for _, step := range steps {
			for _, g := range groups {
				step(g)
			}
		}
	}
	stage := func(name string) { t.Logf("%3.0f s: %s", time.Since(began).Seconds(), name) }

	stage("new groups start at the oldest record")
	s.write()
	each((*group).addMember, (*group).addMember, (*group).awaitRecords)
	stage("a member is killed")
	s.write()
	each((*group).killOldest, (*group).addMember)
	s.write()
	each((*group).awaitRecords)
	for i := range s.Size() {
		stage("a validator and a member are killed")
		s.write()
		must(t, s.Kill(i))
		each((*group).killOldest, (*group).addMember)
		s.write()
		each((*group).awaitRecords)
		must(t, s.Restart(i))
		must(t, s.WaitReady(t.Context()))
	}

	stage("a trim of what has been read stops nobody")
	each((*group).killOldest, (*group).awaitCommits)
	s.trim()
	s.write()
	each((*group).awaitCommits)

	stage("a trim overtakes a paused member, and a new one")
	signal := func(signal os.Signal) func(*group) {
		return func(g *group) { must(t, g.members[0].process.Load().Signal(signal)) }
	}
	each(signal(syscall.SIGSTOP), (*group).forgetErrors)
	s.write() // some of which a fetch that was waiting may take
	time.Sleep(time.Second)
	s.write()
	s.trim()
	trimmed := len(s.log)
	s.write()
	each(signal(syscall.SIGCONT), (*group).addMember, func(g *group) { g.awaitRefusal(trimmed) }, func(g *group) {
		for _, record := range s.log[:trimmed] {
			g.seen[record] = true
		}
		s.command(api.Command{ResumeConsumer: &api.ResumeConsumer{Name: g.name, SkipTrimmed: true}})
	}, (*group).awaitRecords)

	clustertest.Weir(t, s.Cluster, "backup", backup)
	kept := len(s.log)
	s.write()
	for _, name := range []string{"a restore", "a second restore of that backup"} {
		each((*group).awaitCommits, (*group).forgetErrors)
		stage(name)
		epoch := s.restore(backup, kept)
		s.write()
		s.write()
		refused := func(g *group) { g.awaitRefusal(kept) }
		each(refused, func(g *group) { g.setEpoch(epoch) }, refused, func(g *group) {
			listed, err := s.weir.Consumers(t.Context(), g.name)
			must(t, err)
			for shard := range uint32(api.DefaultShards) {
				if saved := listed[0].Each[shard].Cursor.Position; saved > uint64(kept) { // which the named record would hide
					t.Errorf("shard %d of %s is at position %d, in a log that has kept %d", shard, g.name, saved, kept)
				}
				s.command(api.Command{ResumeConsumer: &api.ResumeConsumer{Name: g.name, Shard: &shard, Position: uint64(kept), Epoch: api.FirstEpoch}})
			}
		}, (*group).awaitRecords)
	}
}
