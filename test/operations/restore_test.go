//go:build extras

package operations

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/operator/layout"
	"github.com/weirlog/weir/internal/server"
)

func TestARestoreTakesItsMembersFromTheBackup(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 2}), filepath.Join(t.TempDir(), "backup")
	for range 2 {
		_, err := s.AddValidator(s.context(), false)
		s.must(err)
	}
	s.awaitVoters(upTo(4)...)
	s.must(s.RemoveValidator(s.context(), 1))
	s.weir("validator", "grow", "--yes")
	s.awaitVoters(0, 2, 3)
	grown := s.status(0).Recoveries[0]
	s.write(100, 0)
	s.backUp(dir)
	s.must(s.Wipe(upTo(4)...))

	s.refused("v2 is not a member in the backup", "restore", dir, "--config", s.ConfigPath(1))
	output := s.weir("restore", dir, "--config", s.ConfigPath(0))
	for name, listed := range map[string]bool{"v1": true, "v2": false, "v3": true, "v4": true} {
		if strings.Contains(output, "Validator   "+name+" at ") != listed {
			t.Fatalf("the restore is wrong about %s:\n%s", name, output)
		}
	}

	// The founders were a majority once. Now they must not take a write.
	s.must(s.Restart(0, 1))
	s.await(0, "the wait for a majority", func(status api.Status) bool { return strings.Contains(status.Waiting, "until a majority") })
	early := s.newEntries(1)[0]
	if err := s.gateway(s.key, 0).TryWrite(s.context(), early); early.Result.Outcome != api.Refused {
		t.Fatalf("one of three members answered a write with %+v, %v", early.Result, err)
	}
	s.must(s.Restart(2, 3))
	s.awaitVoters(0, 2, 3)
	s.write(100, 0)
	s.checkLog(0, 2, 3)
	want := []api.Recovery{grown, {Epoch: s.status(0).Epoch, FromEpoch: grown.Epoch, KeptThrough: 100, Cut: true, LastTerm: weirJSON[folder.Verdict](s, "verify", dir).LastTerm, LastPosition: 100}}
	if got := s.status(3).Recoveries; !slices.Equal(got, want) {
		t.Fatalf("a validator that joined knows of the recoveries %+v, not %+v", got, want)
	}
}

// awaitPage reads from a cluster that may still be starting.
func (s *site) awaitPage(cfg client.Config) api.Page {
	s.t.Helper()
	for c, ctx := s.connect(cfg), s.context(); ; time.Sleep(20 * time.Millisecond) {
		page, err := c.Read(ctx, client.Query{})
		if err == nil || ctx.Err() != nil {
			s.must(err)
			return page
		}
	}
}

// elsewhere copies a validator's configuration, and gives the copy a data folder of its own.
func (s *site) elsewhere(node int) (configPath, data string) {
	s.t.Helper()
	text, err := os.ReadFile(s.ConfigPath(node))
	s.must(err)
	configPath, data = filepath.Join(filepath.Dir(s.ConfigPath(node)), "copy.yaml"), filepath.Join(s.t.TempDir(), "data")
	lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return strings.HasPrefix(line, "data:") })
	s.must(os.WriteFile(configPath, []byte(strings.Join(append(lines, "data: "+data), "\n")), 0o600))
	return configPath, data
}

func TestNoEpochBeginsBesideAWorkingMajority(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s, dir := start(t, cluster.Options{Validators: size}), filepath.Join(t.TempDir(), "backup")
			s.write(100)
			s.backUp(dir)
			before := s.status(0)
			copied, data := s.elsewhere(0)
			s.refused("has a working majority", "restore", dir, "--config", copied)
			s.refused("--drill", "restore", dir, "--config", copied, "--new-members")
			if names, _ := filepath.Glob(filepath.Join(data, "log-*")); len(names) > 0 {
				t.Fatalf("a refused restore left %v", names)
			}
			if after := s.status(0); after.Term != before.Term || after.Ingress.Sessions != before.Ingress.Sessions {
				t.Fatalf("asking disturbed v1, from %+v to %+v", before, after)
			}
			if size == 1 {
				return
			}
			s.must(s.Stop(s.context(), 0))
			s.refused("has a working majority", "recover", "--config", s.ConfigPath(0), "--yes")

			// A survivor with no majority may be amid an election. An empty validator is no obstacle.
			s.must(s.Kill(1))
			s.refused("with no leader at present", "restore", dir, "--config", copied)
			s.must(s.Wipe(1, 2))
			s.must(s.Restart(1))
			s.weir("restore", dir, "--config", copied)
		})
	}
}

func TestNoEpochBeginsBesideAValidatorThatWillNotSay(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(100)
	s.backUp(dir)
	anew := start(t, cluster.Options{Validators: 1}).wiped() // with another certificate authority
	s.refused("a validator listens at", "restore", dir, "--config", anew, "--new-members")

	copied, _ := s.elsewhere(0)
	s.must(s.Pause(0))
	s.refused("paused", "restore", dir, "--config", copied)

	s.must(s.Kill(0))
	s.weir("restore", dir, "--config", anew, "--new-members")
}

func TestADrillLeavesTheLiveClusterAlone(t *testing.T) {
	t.Parallel()
	s, dir, place := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	s.write(200)
	s.backUp(dir)
	stop := s.load()
	s.refused("not a drill", "restore", dir, "--drill", filepath.Dir(s.ProfilePath()))
	s.weir("restore", dir, "--drill", place)

	cfg, err := config.Load(filepath.Join(place, "drill", layout.ConfigFile))
	s.must(err)
	// Even a drill that is told where the live validators are cannot reach them.
	live, err := config.Load(s.ConfigPath(0))
	s.must(err)
	for name, address := range live.Peers {
		cfg.Peers[name] = address
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error, 1)
	go func() { served <- server.Run(ctx, cfg, slog.New(slog.DiscardHandler)) }()
	defer func() {
		cancel()
		s.must(<-served)
	}()

	profile := filepath.Join(place, layout.ProfileFile)
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		output, code := s.run("verify", "--cluster", "--profile", profile, "--json")
		if code == 0 && strings.Contains(strings.ReplaceAll(output, " ", ""), `"compared":200`) {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the drill does not serve the backup's 200 records:\n%s", output)
		}
	}
	if output, code := s.run("backup", dir, "--profile", profile); code == 0 {
		t.Fatalf("the drill has continued the live backup:\n%s", output)
	}
	s.checkNoClientTakesADrillForItsLog(profile)
	s.awaitWrites(400)
	stop()
	s.awaitVoters(0, 1, 2)
	if s.checkLog(0, 1, 2); s.status(0).Epoch != 1 {
		t.Fatal("the live cluster's epoch changed")
	}
}
