//go:build extras

package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestANewEpochLetsInNobodyWhoWasShutOutLater(t *testing.T) {
	t.Parallel()
	named, admitted := []string{"--keep-tokens", "founder,reader"}, []string{"--keep-tokens", "reader", "--admit-token"}
	for _, c := range []struct {
		name string
		keep []string
	}{{"restore", named}, {"recover", named}, {"restore", admitted}, {"recover", admitted}} {
		t.Run(c.name+" "+strings.Join(c.keep, " "), func(t *testing.T) {
			t.Parallel()
			s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
			holder := func(name string, role api.Role) client.Config {
				cfg, hash := s.config(), sha256.Sum256([]byte(name))
				cfg.Token = name
				_, err := s.Admin(s.context(), api.Command{AddToken: &api.AddToken{Name: name, Role: role, SHA256: hash[:]}})
				s.must(err)
				return cfg
			}
			leaver, reader := holder("leaver", api.RoleAdmin), holder("reader", api.RoleRead)
			s.write(batchWrites)
			s.backUp(dir)
			s.must(s.Stop(s.context(), 0))
			command := []string{"recover", "--yes", "--config", s.ConfigPath(0)}
			if c.name == "restore" {
				command = []string{"restore", dir, "--config", s.wiped()}
			}

			s.refused("still valid, of founder,leaver,reader", command...)
			s.refused(`no token is named "raeder"`, append(command, "--keep-tokens", "founder,raeder")...)
			s.refused("names no admin token", append(command, "--keep-tokens", "reader")...)
			s.refused(`no gateway is named "shoq"`, append(command, "--keep-tokens", "founder", "--revoke", "shoq")...)
			s.weir(slices.Concat(command, c.keep, []string{"--revoke", "shop"})...)

			s.startAgain()
			s.checkRecord(t, s.awaitPage(reader).Records[0])
			s.checkRecord(t, s.awaitPage(s.config()).Records[0]) // with the founder's token
			if _, err := s.connect(leaver).Read(s.context(), client.Query{}); !client.HasReason(err, api.Unauthorized) {
				t.Errorf("the token that was left out got %v", err)
			}
			if err := s.gateway(s.key).Write(s.context(), s.newEntries(1)...); !client.HasReason(err, api.RetiredKey) {
				t.Errorf("the revoked key got %v", err)
			}
		})
	}
}

func TestARestoreAsksAboutItsOnlyTokenIfTheOperatorHoldsALaterOne(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	const later = "the secret of a token that was made after the backup"
	restore := func(flags ...string) (string, error) {
		cmd := exec.CommandContext(s.context(), clustertest.Binary(t), append([]string{"restore", dir, "--config", s.wiped()}, flags...)...)
		cmd.Env = append(os.Environ(), "WEIR_TOKEN="+later)
		output, err := cmd.CombinedOutput()
		return string(output), err
	}
	if output, err := restore(); err == nil || !strings.Contains(output, "give --keep-tokens founder") {
		t.Fatalf("the restore gave %v:\n%s", err, output)
	}
	if output, err := restore("--keep-tokens", "founder"); err != nil {
		t.Fatalf("the restore gave %v:\n%s", err, output)
	}

	// The other advice shuts the old token out.
	text, err := os.ReadFile(s.ConfigPath(0))
	s.must(err)
	s.must(os.WriteFile(s.ConfigPath(0), []byte(strings.Replace(string(text), hashOf(s.Token()), hashOf(later), 1)), 0o600))
	if output, err := restore(); err == nil || !strings.Contains(output, "give --keep-tokens founder") {
		t.Fatalf("with the new configuration, the restore gave %v:\n%s", err, output)
	}
	if output, err := restore("--admit-token"); err != nil || !strings.Contains(output, "recovery (admin)") || strings.Contains(output, "founder (admin)") {
		t.Fatalf("the restore gave %v:\n%s", err, output)
	}
}

func TestARecoveryAsksAboutItsOnlyTokenIfTheOperatorHoldsALaterOne(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 0))
	recoverWith := func(flags ...string) (string, error) {
		cmd := exec.CommandContext(s.context(), clustertest.Binary(t), append([]string{"recover", "--yes", "--config", s.ConfigPath(0)}, flags...)...)
		cmd.Env = append(os.Environ(), "WEIR_TOKEN=the secret of a token that this validator never heard of")
		output, err := cmd.CombinedOutput()
		return string(output), err
	}
	if output, err := recoverWith(); err == nil || !strings.Contains(output, "give --keep-tokens founder") {
		t.Fatalf("the recovery gave %v:\n%s", err, output)
	}
	if output, err := recoverWith("--keep-tokens", "founder"); err != nil {
		t.Fatalf("the recovery gave %v:\n%s", err, output)
	}
}

func TestAnAdmittedTokenDisplacesNoneThatIsToBeKept(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.weir("token", "add", "recovery", "--role", "admin") // as an earlier --admit-token does
	s.backUp(dir)
	s.must(s.Kill(0))
	other := start(t, cluster.Options{Validators: 1})
	restore := func(flags ...string) []string {
		return append([]string{"restore", dir, "--config", other.wiped(), "--new-members", "--admit-token"}, flags...)
	}
	s.refused(`cannot keep "recovery"`, restore("--keep-tokens", "founder,recovery")...)
	s.refused("founding_token_sha256", restore()...) // the token at hand is not the one that would be admitted
	if output := other.weir(restore()...); !strings.Contains(output, "recovery (admin)") || strings.Contains(output, "founder (admin)") {
		t.Fatalf("with no token named, the restore gave:\n%s", output)
	}
	s.weir(restore("--keep-tokens", "founder")...)
}

func TestARestoreAsksAboutAnOnlyTokenThatIsNotTheFounders(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	ops := slices.MaxFunc(strings.Fields(s.weir("token", "add", "ops", "--role", "admin")), func(a, b string) int { return len(a) - len(b) })
	for _, command := range [][]string{{"token", "remove", "founder"}, {"backup", dir}} {
		if output, err := s.runAs(ops, command...); err != nil {
			t.Fatalf("weir %v gave %v:\n%s", command, err, output)
		}
	}
	const later = "the secret of the token that has since replaced ops"
	configPath := s.wiped()
	text, err := os.ReadFile(configPath)
	s.must(err)
	s.must(os.WriteFile(configPath, []byte(strings.Replace(string(text), hashOf(s.Token()), hashOf(later), 1)), 0o600))
	if output, err := s.runAs(later, "restore", dir, "--config", configPath); err == nil || !strings.Contains(output, "give --keep-tokens ops") {
		t.Fatalf("the restore gave %v:\n%s", err, output)
	}
}

func hashOf(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

// runAs runs a command with a token in place of the profile's.
func (s *site) runAs(token string, args ...string) (string, error) {
	cmd := exec.CommandContext(s.context(), clustertest.Binary(s.t), args...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+s.ProfilePath(), "WEIR_TOKEN="+token)
	output, err := cmd.CombinedOutput()
	return string(output), err
}
